# DuckDB 2.0.1: overlapping updates of a number and a list in one row both commit; one is lost.
#
# DuckDB updates the number in place, and updates the list by deleting and inserting the row. It
# detects no conflict between an update and a delete, so the new row has the old number.
#
# Expected: [(1, [1])], or a conflict for the second transaction
# Actual:   [(0, [1])]
#
# Workaround: extension/cpp/writer/row_conflicts.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as first:
    first.execute("CREATE TABLE items AS SELECT 0 AS amount, [0] AS tags")
    first.execute("BEGIN; UPDATE items SET amount = 1").fetchall()
    try:
        first.cursor().execute("UPDATE items SET tags = [1]").fetchall()
        expected = [(1, [1])]
    except duckdb.TransactionException:
        expected = [(1, [0])]
    first.execute("COMMIT")
    print("expected:", expected)
    print("actual:  ", first.execute("FROM items").fetchall())
