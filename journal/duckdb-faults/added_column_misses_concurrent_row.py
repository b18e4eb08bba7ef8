# DuckDB 2.0.1: ADD COLUMN with a default that is not a constant leaves NULL in a concurrent row.
#
# DuckDB runs it as ADD COLUMN, UPDATE and SET DEFAULT. The UPDATE does not see a row that another
# transaction has committed since this one's start.
#
# Expected: [], which are the rows without a value
# Actual:   [(2,)]
#
# Workaround: extension/cpp/writer/alter_functions.hpp
# Workaround: extension/cpp/writer/alter_preparation.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("CREATE TABLE items AS SELECT 1 AS id")
    connection.execute("BEGIN; FROM items").fetchall()
    connection.cursor().execute("INSERT INTO items VALUES (2)").fetchall()
    connection.execute("ALTER TABLE items ADD COLUMN added_at TIMESTAMP DEFAULT current_timestamp")
    connection.execute("COMMIT")
    print("expected:", [])
    print("actual:  ", connection.execute("SELECT id FROM items WHERE added_at IS NULL").fetchall())
