# DuckDB 2.0.1: an UPDATE with several matches for a row takes its columns from different ones.
#
# Expected: [(0,)] rows that equal none of their matches
# Actual:   [(69,)]
#
# Workaround: extension/cpp/patches/row_writes.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE items AS SELECT range AS id, 0 AS a, 0 AS b FROM range(100);
        CREATE TABLE changes AS
        SELECT range % 100 AS id, range AS a, if(range % 7 = 0, NULL, range) AS b FROM range(500);
        UPDATE items SET a = changes.a, b = changes.b FROM changes WHERE items.id = changes.id;
    """)
    print("expected:", [(0,)])
    print("actual:  ", connection.execute("SELECT count(*) FROM items WHERE a <> b").fetchall())
    connection.close()
