# DuckDB 2.0.1: after a column comment, a checkpoint succeeds, and the database never opens again.
#
# The comment binds the table's CHECK again, with the session's search path. The table then stores a
# dependency that the dependency manager lacks, so the checkpoint has the macro after the table.
#
# Expected: [(1,)]
# Actual:   INTERNAL Error: Couldn't locate entry: 'staging.is_valid(Macro Function)'
#
# Workaround: extension/cpp/writer/checkpoint_verifier.hpp
# Workaround: extension/cpp/writer/stored_dependencies.hpp

import tempfile
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    with duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection:
        connection.execute("""
            CREATE SCHEMA staging;
            CREATE MACRO is_valid(id) AS id > 0;
            CREATE MACRO staging.is_valid(id) AS true;
            CREATE TABLE items (id INTEGER CHECK (is_valid(id)));
            INSERT INTO items VALUES (1);
            USE staging;
            COMMENT ON COLUMN main.items.id IS 'key';
            CHECKPOINT
        """)
    print("expected:", [(1,)])
    try:
        with duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection:
            print("actual:  ", connection.execute("FROM items").fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
