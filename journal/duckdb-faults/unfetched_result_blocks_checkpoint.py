# DuckDB 2.0.1: a result that is not fetched to its end makes another connection's CHECKPOINT fail.
#
# The query's autocommit transaction stays open until its connection runs the next statement.
#
# Expected: []
# Actual:   TransactionContext Error: Cannot CHECKPOINT: there are other write transactions active
#
# Workaround: extension/cpp/writer/cancelled_transactions.hpp
# Workaround: extension/cpp/writer/drained_result.hpp
# Workaround: extension/cpp/writer/idle_results.hpp

import tempfile

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False}
    ) as connection,
):
    connection.execute("CREATE TABLE items AS SELECT range AS id FROM range(1000000)")
    unfetched = connection.cursor().execute("FROM items")
    unfetched.fetchone()
    connection.execute("UPDATE items SET id = -1 WHERE id = 7")
    print("expected:", [])
    try:
        print("actual:  ", connection.execute("CHECKPOINT").fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
