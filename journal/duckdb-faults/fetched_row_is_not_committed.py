# DuckDB 2.0.1: an autocommit statement returns an inserted row, and never commits it.
#
# Python streams the result of a SELECT, even if it writes or draws a sequence's value. Its
# transaction commits after the last fetch, and the close of its connection rolls it back.
#
# Expected: (1,)
# Actual:   None
#
# Workaround: extension/cpp/patches/early_commit.hpp
# Workaround: extension/cpp/writer/sequence_values.hpp

import duckdb

connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.execute("CREATE TABLE items (id INT)")
with connection.cursor() as cursor:
    cursor.execute("WITH added AS (INSERT INTO items VALUES (1) RETURNING id) FROM added")
    print("expected:", cursor.fetchone())
print("actual:  ", connection.execute("FROM items").fetchone())
