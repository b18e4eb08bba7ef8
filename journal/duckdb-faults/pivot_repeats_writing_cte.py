# DuckDB 2.0.1: a writing CTE before a PIVOT without an IN list runs twice.
#
# Expected: [(1,)]
# Actual:   [(2,)]
#
# Workaround: extension/cpp/patches/pivot_writes.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE sales (year INT, amount INT);
        WITH added AS (INSERT INTO sales VALUES (2027, 1) RETURNING *)
        PIVOT added ON year USING sum(amount)
    """).fetchall()
    query = "SELECT count(*) FROM sales"
    print("expected:", [(1,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
