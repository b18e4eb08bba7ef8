# DuckDB 2.0.1: the main database cannot be opened if its WAL needs a cast of the ICU extension.
#
# ICU is linked into the Python package, and ATTACH of the same files succeeds.
#
# Expected: [('2024-01-01',)]
# Actual:   Conversion Error: Failure while replaying WAL file '...':
#           Unimplemented type for cast (TIMESTAMP WITH TIME ZONE -> DATE)
#
# Workaround: extension/cpp/replay/catalog_changes.hpp

import shutil
import tempfile
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    original, copy = Path(directory, "original"), Path(directory, "copy")
    original.mkdir()
    writer = duckdb.connect(original / "x.duckdb", config=CONFIG)
    writer.execute("""
        CREATE TABLE items AS SELECT TIMESTAMPTZ '2024-01-01 12:00:00' AS created_at;
        CHECKPOINT;
        ALTER TABLE items ALTER created_at TYPE DATE;
    """)
    query = "SELECT created_at::VARCHAR FROM items"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    try:
        with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
            print("actual:  ", recovered.execute(query).fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
    writer.close()
