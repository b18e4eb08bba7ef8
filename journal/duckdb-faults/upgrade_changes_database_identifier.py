# DuckDB 2.0.1: after an upgrade from the v0.10.2 storage format, no WAL matches the database file.
#
# `RewriteMainHeader` writes an uninitialized database identifier, and each WAL has the old one.
#
# Expected: [(2,)]
# Actual:   IO Error: Failure while replaying WAL file '...': WAL does not match database file.
#
# Workaround: extension/cpp/replay/storage_upgrade.hpp
# Workaround: crates/pailfs-duckdb/src/wal/main_header.rs

import shutil
import tempfile
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    original, copy = Path(directory, "original"), Path(directory, "copy")
    original.mkdir()
    writer = duckdb.connect(config=CONFIG)
    writer.execute(f"""
        ATTACH '{original}/x.duckdb' AS db (STORAGE_VERSION 'v0.10.2');
        CREATE TABLE db.items (id INTEGER);
        DETACH db;
        ATTACH '{original}/x.duckdb' AS db (STORAGE_VERSION 'v2.0.0');
        USE db;
        INSERT INTO items VALUES (1);
        CHECKPOINT;
        INSERT INTO items VALUES (2);
    """)
    query = "SELECT count(*) FROM items"
    print("expected:", writer.execute(query).fetchall())
    shutil.copytree(original, copy)  # The files that a crash leaves.
    try:
        with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
            print("actual:  ", recovered.execute(query).fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
    writer.close()
