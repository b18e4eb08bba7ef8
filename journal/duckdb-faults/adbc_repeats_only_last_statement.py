# DuckDB 2.0.1: an ADBC cursor that repeats a query of several statements runs only the last one.
#
# Expected: [(1,)]
# Actual:   [(1,), (1,)]
#
# Workaround: extension/cpp/patches/adbc_scripts.hpp

import subprocess
from pathlib import Path

# scripts/install-clients creates this environment, which has the ADBC driver manager.
CLIENT_PYTHON = Path(__file__).resolve().parents[2] / ".tools/clients/bin/python"
CLIENT = """
from adbc_driver_duckdb import dbapi

with dbapi.connect() as connection:
    cursor = connection.cursor().execute("CREATE TABLE days (day INT)")
    for _ in range(2):
        cursor.execute("DELETE FROM days; INSERT INTO days VALUES (1)")
    print("expected:", [(1,)])
    print("actual:  ", cursor.execute("FROM days").fetchall())
"""

subprocess.run([CLIENT_PYTHON, "-c", CLIENT], check=True)
