# DuckDB 2.0.1: a database cannot be opened if an index was created during an ALTER's transaction.
#
# With RENAME TO instead, the index's WAL entry has the uncommitted name, and a checkpoint fails.
#
# Expected: [(1,)]
# Actual:   Dependency Error: Failure while replaying WAL file '...':
#           Cannot alter entry "items" because there are entries that depend on it.
#
# Workaround: extension/cpp/patches/table_definitions.hpp

import shutil
import tempfile
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    original, copy = Path(directory, "original"), Path(directory, "copy")
    original.mkdir()
    writer = duckdb.connect(original / "x.duckdb", config=CONFIG)
    writer.execute("CREATE TABLE items AS SELECT 1 AS id, 'a' AS label; CHECKPOINT")
    writer.execute("BEGIN; ALTER TABLE items RENAME label TO name")
    writer.cursor().execute("CREATE INDEX items_id ON items (id)")
    writer.execute("COMMIT")
    query = "SELECT id FROM items"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    try:
        with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
            print("actual:  ", recovered.execute(query).fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
    writer.close()
