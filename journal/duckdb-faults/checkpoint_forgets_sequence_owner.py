# DuckDB 2.0.1: a reopened database has forgotten OWNED BY, so a sequence outlives its table.
#
# Expected: []
# Actual:   [('ids',)]
#
# Workaround: extension/cpp/writer/stored_dependencies.hpp

import tempfile
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    with duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection:
        connection.execute("CREATE TABLE items (id INTEGER); CREATE SEQUENCE ids")
        connection.execute("ALTER SEQUENCE ids OWNED BY items; CHECKPOINT")
    with duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection:
        connection.execute("DROP TABLE items")
        sequences = connection.execute("SELECT sequence_name FROM duckdb_sequences()").fetchall()
        print("expected:", [])
        print("actual:  ", sequences)
