# DuckDB 2.0.1: `adbc_ingest` without a schema writes to that of its cursor's preceding ingestion.
#
# Expected: 100
# Actual:   3
#
# Workaround: extension/cpp/patches/adbc_targets.hpp

import subprocess
from pathlib import Path

# scripts/install-clients creates this environment, which has the ADBC driver manager.
CLIENT_PYTHON = Path(__file__).resolve().parents[2] / ".tools/clients/bin/python"
CLIENT = """
import pyarrow
from adbc_driver_duckdb import dbapi

with dbapi.connect(autocommit=True) as connection, connection.cursor() as cursor:
    rows = pyarrow.table({"id": range(100)})
    cursor.execute("CREATE SCHEMA archive")
    print("expected:", cursor.adbc_ingest("items", rows, db_schema_name="archive"))
    cursor.adbc_ingest("items", rows[:3], "replace")
    print("actual:  ", cursor.execute("SELECT count(*) FROM archive.items").fetchone()[0])
"""

subprocess.run([CLIENT_PYTHON, "-c", CLIENT], check=True)
