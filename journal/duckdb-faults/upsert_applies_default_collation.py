# DuckDB 2.0.1: an upsert applies `default_collation` to its keys, and the constraint does not.
#
# Expected: [('A', 0), ('a', 1)]
# Actual:   [('A', 1), ('a', 1)]
#
# Workaround: extension/cpp/patches/ignored_conflicts.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as connection:
    connection.execute("""
        SET default_collation = 'nocase'; CREATE TABLE users (name TEXT PRIMARY KEY, amount INT);
        INSERT INTO users VALUES ('a', 0), ('A', 0); INSERT OR REPLACE INTO users VALUES ('a', 1)
    """)
    print("expected:", [("A", 0), ("a", 1)])
    print("actual:  ", sorted(connection.execute("FROM users").fetchall()))
