# DuckDB 2.0.1: an index is bound in the session that first uses it, so its keys can change.
#
# The second session resolves the macro in another schema, and a unique index accepts a duplicate.
#
# Expected: 1 row
# Actual:   2 rows
#
# Workaround: extension/cpp/replay/index_checksum.hpp
# Workaround: extension/cpp/replay/index_session.hpp
# Workaround: extension/cpp/replay/stored_keys.hpp
# Workaround: extension/cpp/replay/stored_key_scans.hpp
# Workaround: extension/cpp/replay/verified_index.hpp

import contextlib
import tempfile
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    with duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection:
        connection.execute("""
            CREATE MACRO get_key(name) AS upper(name);
            CREATE SCHEMA app; USE app;
            CREATE MACRO get_key(name) AS lower(name);
            CREATE TABLE users (name VARCHAR);
            CREATE UNIQUE INDEX users_key ON users (get_key(name));
            INSERT INTO users VALUES ('ann');
        """)
    with duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection:
        with contextlib.suppress(duckdb.ConstraintException):
            connection.execute("INSERT INTO app.users VALUES ('ann')")
        print("expected:", [(1,)])
        print("actual:  ", connection.execute("SELECT count(*) FROM app.users").fetchall())
