# DuckDB 2.0.1: an index cannot evaluate md5, as those of 1.x did.
#
# Expected: [(1,)]
# Actual:   [(0,)]
#
# Workaround: extension/cpp/patches/hash_indexes.hpp

import tempfile
from contextlib import suppress

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE users AS SELECT 'ann' AS name
    """)
    with suppress(duckdb.BinderException):
        connection.execute("CREATE INDEX by_hash ON users (md5(name))")
    query = "SELECT count(*) FROM duckdb_indexes()"
    print("expected:", [(1,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
