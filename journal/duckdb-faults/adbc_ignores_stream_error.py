# DuckDB 2.0.1: an ADBC ingestion returns, with part of the rows, after its stream has failed.
#
# `Ingest` ignores the result of `get_next`.
#
# Expected: failed
# Actual:   returned
#
# Workaround: extension/cpp/patches/adbc_streams.hpp

import subprocess
from pathlib import Path

# scripts/install-clients creates this environment, which has the ADBC driver manager.
CLIENT_PYTHON = Path(__file__).resolve().parents[2] / ".tools/clients/bin/python"
CLIENT = """
import pyarrow
from adbc_driver_duckdb import dbapi

rows = pyarrow.table({"id": range(100)})

def read_batches():
    yield from rows.to_batches()
    raise OSError("the source has failed")

with dbapi.connect(autocommit=True) as connection, connection.cursor() as cursor:
    stream = pyarrow.RecordBatchReader.from_batches(rows.schema, read_batches())
    print("expected: failed")
    try:
        cursor.adbc_ingest("items", stream)
        print("actual:   returned")
    except dbapi.Error:
        print("actual:   failed")
"""

subprocess.run([CLIENT_PYTHON, "-c", CLIENT], check=True)
