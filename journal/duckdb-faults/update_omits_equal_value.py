# DuckDB 2.0.1: an UPDATE omits a value that compares equal to the stored one, but differs.
#
# Expected: [('30 days',)]
# Actual:   [('1 month',)]
#
# Workaround: extension/cpp/replay/omitted_updates.hpp
# Workaround: extension/cpp/replay/row_replay.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE items AS SELECT INTERVAL '1 month' AS term;
        UPDATE items SET term = '30 days';
    """)
    print("expected:", [("30 days",)])
    print("actual:  ", connection.execute("SELECT term::VARCHAR FROM items").fetchall())
    connection.close()
