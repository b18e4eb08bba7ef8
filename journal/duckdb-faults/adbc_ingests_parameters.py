# DuckDB 2.0.1: after an ingestion, an ADBC statement ingests the parameters of each later query.
#
# `StatementSetSqlQuery` keeps `ingestion_table_name`, so `StatementExecuteQuery` does not run the
# query. In the mode `replace`, even a SELECT replaces the ingested table by its parameters.
#
# Expected: 100
# Actual:   1
#
# Workaround: extension/cpp/patches/adbc_ingestion.hpp

import subprocess
from pathlib import Path

# scripts/install-clients creates this environment, which has the ADBC driver manager.
CLIENT_PYTHON = Path(__file__).resolve().parents[2] / ".tools/clients/bin/python"
CLIENT = """
import pyarrow
from adbc_driver_duckdb import dbapi

with dbapi.connect(autocommit=True) as connection, connection.cursor() as cursor:
    rows = pyarrow.table({"id": range(100)})
    print("expected:", cursor.adbc_ingest("items", rows, mode="replace"))
    cursor.execute("FROM items WHERE id = ?", [5])
    print("actual:  ", cursor.execute("SELECT count(*) FROM items").fetchone()[0])
"""

subprocess.run([CLIENT_PYTHON, "-c", CLIENT], check=True)
