# DuckDB 2.0.1: INSERT OR REPLACE overwrites rows whose column is equal, although their key differs.
#
# Expected: [(1,), (3,)]
# Actual:   [(3,), (3,)]
#
# Workaround: extension/cpp/patches/null_keys.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as connection:
    connection.execute("""
        CREATE TABLE users (name TEXT COLLATE NOCASE, amount INT);
        CREATE UNIQUE INDEX by_bytes ON users (encode(name));
        INSERT INTO users VALUES ('a', 1), ('A', 2); INSERT OR REPLACE INTO users VALUES ('A', 3)
    """)
    print("expected:", [(1,), (3,)])
    print("actual:  ", connection.execute("SELECT amount FROM users ORDER BY 1").fetchall())
