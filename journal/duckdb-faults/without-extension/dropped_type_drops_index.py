# DuckDB 2.0.1: in a format before v2.0.0, DROP TYPE or MACRO without CASCADE drops a loaded index.
#
# Expected: (2,), because both statements fail
# Actual:   (0,)

import contextlib
import tempfile

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
):
    connection.execute(f"""
        ATTACH '{directory}/x.duckdb' (STORAGE_VERSION 'v1.5.0'); USE x;
        CREATE TYPE user_id AS INT; CREATE MACRO get_key(name) AS lower(name);
        CREATE TABLE users (name TEXT); CREATE UNIQUE INDEX by_id ON users ((name::user_id));
        CREATE UNIQUE INDEX by_key ON users (get_key(name));
        USE memory; DETACH x; ATTACH '{directory}/x.duckdb'; USE x""")
    for statement in ("DROP TYPE user_id", "DROP MACRO get_key"):
        with contextlib.suppress(duckdb.DependencyException):
            connection.execute(statement)
    print("expected:", (2,))
    print("actual:  ", connection.execute("SELECT count(*) FROM duckdb_indexes()").fetchone())
