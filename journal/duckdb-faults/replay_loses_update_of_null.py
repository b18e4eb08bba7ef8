# DuckDB 2.0.1: WAL replay loses a committed UPDATE of a NULL string.
#
# The table has a CREATE INDEX index, the row is in the last, partial vector of the checkpoint, and
# the WAL has an INSERT before the UPDATE. The next checkpoint makes the loss permanent.
#
# Expected: [('updated',)]
# Actual:   [(None,)]
#
# Workaround: extension/cpp/replay/append_mode.hpp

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
        CREATE TABLE items AS
            SELECT id, if(id = 7, NULL, 'label' || id % 10) AS label FROM range(1000) AS ids(id);
        CREATE INDEX items_id ON items (id);
        CHECKPOINT;
        INSERT INTO items VALUES (1000, 'inserted');
        UPDATE items SET label = 'updated' WHERE id = 7;
    """)
    query = "SELECT label FROM items WHERE id = 7"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
        print("actual:  ", recovered.execute(query).fetchall())
    writer.close()
