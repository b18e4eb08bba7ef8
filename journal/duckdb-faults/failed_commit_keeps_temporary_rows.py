# DuckDB 2.0.1: a failed COMMIT keeps the transaction's rows in a temporary table.
#
# The transaction has used the database whose commit fails before it used a temporary table.
#
# Expected: []
# Actual:   [(1,)]
#
# Workaround: extension/cpp/patches/failed_commits.hpp

from contextlib import suppress

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE items (id INT PRIMARY KEY); CREATE TEMPORARY TABLE orders (id INT);
        BEGIN; INSERT INTO memory.main.items VALUES (1); INSERT INTO temp.main.orders VALUES (1)
    """)
    connection.cursor().execute("INSERT INTO items VALUES (1)")
    with suppress(duckdb.TransactionException):
        connection.execute("COMMIT")
    print("expected:", [])
    print("actual:  ", connection.execute("FROM orders").fetchall())
