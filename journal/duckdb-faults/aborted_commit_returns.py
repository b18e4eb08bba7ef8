# DuckDB 2.0.1: the COMMIT of an aborted transaction returns, although it rolls back.
#
# A program that catches one statement's error and then commits loses its earlier statements.
#
# Expected: saved or failed
# Actual:   returned with 0 rows
#
# Workaround: extension/cpp/patches/commit_statement.hpp

from contextlib import suppress

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("CREATE TABLE items (id INT UNIQUE); BEGIN; INSERT INTO items VALUES (1)")
    with suppress(duckdb.ConstraintException):
        connection.execute("INSERT INTO items VALUES (1)")
    outcome = "saved or failed"
    print("expected:", outcome)
    with suppress(duckdb.TransactionException):
        if not connection.commit().execute("FROM items").fetchall():
            outcome = "returned with 0 rows"
    print("actual:  ", outcome)
