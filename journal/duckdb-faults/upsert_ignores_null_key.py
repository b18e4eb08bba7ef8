# DuckDB 2.0.1: INSERT OR REPLACE overwrites rows for which a unique index's expression is NULL.
#
# Expected: [('ann',), ('bob',)]
# Actual:   [('bob',)]
#
# Workaround: extension/cpp/patches/null_keys.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as connection:
    connection.execute("""
        CREATE TABLE users AS SELECT '' AS email, 'ann' AS name;
        CREATE UNIQUE INDEX by_email ON users (nullif(email, ''));
        INSERT OR REPLACE INTO users VALUES ('', 'bob')
    """)
    print("expected:", [("ann",), ("bob",)])
    print("actual:  ", connection.execute("SELECT name FROM users ORDER BY name").fetchall())
