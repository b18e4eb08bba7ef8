# DuckDB 2.0.1: a primary key ignores its COLLATE, so a lookup of one key finds two rows.
#
# Expected: [(1,)]
# Actual:   [(2,)]
#
# Workaround: extension/cpp/patches/collated_keys.hpp

from contextlib import suppress

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as connection:
    connection.execute("CREATE TABLE users (name TEXT COLLATE NOCASE PRIMARY KEY)")
    connection.execute("INSERT INTO users VALUES ('a')")
    with suppress(duckdb.ConstraintException):
        connection.execute("INSERT INTO users VALUES ('A')")
    print("expected:", [(1,)])
    print("actual:  ", connection.execute("SELECT count(*) FROM users WHERE name = 'a'").fetchall())
