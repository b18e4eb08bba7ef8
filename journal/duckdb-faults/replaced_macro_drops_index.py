# DuckDB 2.0.1: in a format before v2.0.0, CREATE OR REPLACE MACRO drops a loaded index on it.
#
# Expected: [(1,)]
# Actual:   [(0,)]
#
# Workaround: extension/cpp/writer/stored_dependencies.hpp

import tempfile
from contextlib import suppress

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    connection.execute(f"""
        ATTACH '{directory}/x.duckdb' (STORAGE_VERSION 'v1.5.0'); USE x;
        CREATE MACRO get_key(name) AS lower(name); CREATE TABLE users (name TEXT);
        CREATE UNIQUE INDEX by_key ON users (get_key(name));
        USE memory; DETACH x; ATTACH '{directory}/x.duckdb'; USE x
    """)
    with suppress(duckdb.DependencyException):
        connection.execute("CREATE OR REPLACE MACRO get_key(name) AS upper(name)")
    print("expected:", [(1,)])
    print("actual:  ", connection.execute("SELECT count(*) FROM duckdb_indexes()").fetchall())
    connection.close()
