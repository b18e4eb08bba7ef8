# DuckDB 2.0.1: WAL replay of ALTER TYPE does not use the time zone of the original session.
#
# Run it in any time zone other than America/Chicago. The actual value below is for UTC.
#
# Expected: [(1704132000.0,)]
# Actual:   [(1704110400.0,)], which is 6 hours earlier
#
# Workaround: extension/cpp/replay/catalog_changes.hpp
# Workaround: extension/cpp/replay/unreplayable_alters.hpp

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
        CREATE TABLE items AS SELECT TIMESTAMP '2024-01-01 12:00:00' AS created_at;
        CHECKPOINT;
        SET TimeZone = 'America/Chicago';
        ALTER TABLE items ALTER created_at TYPE TIMESTAMPTZ;
    """)
    query = "SELECT epoch(created_at) FROM items"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
        print("actual:  ", recovered.execute(query).fetchall())
    writer.close()
