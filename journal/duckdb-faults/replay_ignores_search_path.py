# DuckDB 2.0.1: a database cannot be opened if an ALTER has found a type on the search path.
#
# A temporary type or macro has the same effect.
#
# Expected: [(1,)]
# Actual:   Catalog Error: Failure while replaying WAL file '...':
#           Type with name color does not exist!
#
# Workaround: extension/cpp/replay/catalog_changes.hpp
# Workaround: extension/cpp/replay/replay_catalog.hpp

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
        CREATE TABLE items AS SELECT 1 AS id;
        CREATE SCHEMA other;
        CREATE TYPE other.color AS ENUM('red');
        CHECKPOINT;
        SET search_path = 'main,other';
        ALTER TABLE items ADD COLUMN label VARCHAR DEFAULT 'red'::color;
    """)
    query = "SELECT id FROM items"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    try:
        with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
            print("actual:  ", recovered.execute(query).fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
    writer.close()
