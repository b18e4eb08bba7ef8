# DuckDB 2.0.1: after a failed commit, an ADBC connection commits each statement by itself.
#
# `ConnectionCommit` returns the error before it starts the next transaction.
#
# Expected: [(1,)]
# Actual:   [(1,), (2,)]
#
# Workaround: extension/cpp/patches/adbc_ingestion.hpp

import subprocess
from pathlib import Path

# scripts/install-clients creates this environment, which has the ADBC driver manager.
CLIENT_PYTHON = Path(__file__).resolve().parents[2] / ".tools/clients/bin/python"
CLIENT = """
from contextlib import suppress

from adbc_driver_duckdb import dbapi

with dbapi.connect() as connection, connection.adbc_clone() as other:
    cursor = connection.cursor().execute("CREATE TABLE days (day INT PRIMARY KEY)")
    connection.commit()
    cursor.execute("INSERT INTO days VALUES (1)")
    other.cursor().execute("INSERT INTO days VALUES (1)")
    other.commit()
    with suppress(dbapi.Error):
        connection.commit()
    cursor.execute("INSERT INTO days VALUES (2)")
    print("expected:", [(1,)])
    print("actual:  ", other.cursor().execute("FROM days").fetchall())
"""

subprocess.run([CLIENT_PYTHON, "-c", CLIENT], check=True)
