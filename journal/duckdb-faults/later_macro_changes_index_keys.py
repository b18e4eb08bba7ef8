# DuckDB 2.0.1: a macro that shadows a built-in function changes the keys of an older index.
#
# The index resolves its names again when the database is reopened.
#
# Expected: Constraint Error
# Actual:   [('ab',), ('ab',)]
#
# Workaround: extension/cpp/replay/shadowed_names.hpp

import tempfile
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    path = Path(directory, "x.duckdb")
    with duckdb.connect(path, config=CONFIG) as connection:
        connection.execute("""
            CREATE TABLE users AS SELECT 'ab' AS name;
            CREATE UNIQUE INDEX users_key ON users ((lower(name)));
            CREATE MACRO lower(name) AS upper(name);
        """)
    print("expected: Constraint Error")
    with duckdb.connect(path, config=CONFIG) as connection:
        try:
            connection.execute("INSERT INTO users VALUES ('ab')")
            print("actual:  ", connection.execute("FROM users").fetchall())
        except duckdb.ConstraintException:
            print("actual:   Constraint Error")
