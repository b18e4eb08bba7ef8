# DuckDB 2.0.1: WAL replay evaluates the expression of an ALTER TABLE again.
#
# Committed values change after a crash if the expression is volatile.
#
# Expected: both lines show the same values.
# Actual:   all three values differ.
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
        CREATE TABLE items AS SELECT 1 AS id, 'text' AS converted;
        CHECKPOINT;
        ALTER TABLE items ADD COLUMN IF NOT EXISTS added UUID DEFAULT uuid();
        ALTER TABLE items ADD COLUMN IF NOT EXISTS added_at TIMESTAMPTZ DEFAULT current_timestamp;
        ALTER TABLE items ALTER converted TYPE UUID USING uuid();
    """)
    query = "SELECT added::VARCHAR, epoch_us(added_at), converted::VARCHAR FROM items"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    with duckdb.connect(config=CONFIG) as recovered:
        recovered.execute(f"ATTACH '{copy}/x.duckdb'; USE x")
        print("actual:  ", recovered.execute(query).fetchall())
    writer.close()
