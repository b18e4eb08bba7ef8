# DuckDB 2.0.1: a database cannot be opened if its WAL drops a table that owns a sequence.
#
# Expected: [(0,)]
# Actual:   Dependency Error: Failure while replaying WAL file '...':
#           Cannot drop entry "item_ids" because there are entries that depend on it.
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
        CREATE SEQUENCE item_ids;
        CREATE TABLE items (id INTEGER DEFAULT nextval('item_ids'));
        ALTER SEQUENCE item_ids OWNED BY items;
        CHECKPOINT;
        DROP TABLE items;
    """)
    query = "SELECT count(*) FROM duckdb_sequences()"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    try:
        with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
            print("actual:  ", recovered.execute(query).fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
    writer.close()
