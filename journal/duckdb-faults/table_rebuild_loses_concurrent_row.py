# DuckDB 2.0.1: a transaction that replaces a table by its copy loses a row that it cannot see.
#
# Expected: [(1,), (2,)], or a conflict
# Actual:   [(1,)]
#
# Workaround: extension/cpp/writer/row_conflicts.hpp
# Workaround: extension/cpp/writer/scanned_tables.hpp

import duckdb

connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.execute("CREATE TABLE items AS SELECT 1 AS id; BEGIN; FROM items").fetchall()
connection.cursor().execute("INSERT INTO items VALUES (2)")
print("expected:", [(1,), (2,)])
connection.execute("CREATE OR REPLACE TABLE items AS FROM items; COMMIT")
print("actual:  ", connection.execute("FROM items").fetchall())
