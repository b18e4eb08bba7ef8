# DuckDB 2.0.1: a database cannot be opened if a commit has used a concurrently dropped sequence.
#
# If the sequence was replaced instead, the replay gives the old sequence's value to the new one.
#
# Expected: [(1,)]
# Actual:   Catalog Error: Failure while replaying WAL file '...':
#           Sequence with name item_ids does not exist!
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
    writer.execute("CREATE SEQUENCE item_ids; CREATE TABLE items (id INTEGER); CHECKPOINT")
    writer.execute("BEGIN; INSERT INTO items VALUES (nextval('item_ids'))")
    writer.cursor().execute("DROP SEQUENCE item_ids")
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
