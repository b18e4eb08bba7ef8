# DuckDB 2.0.1: a count from statistics applies only one filter on the fields of a struct.
#
# Expected: [(100,)]
# Actual:   [(1000,)]
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE events AS SELECT {day: 1, status: range % 10} AS event FROM range(122880);
        INSERT INTO events SELECT {day: 2, status: range % 10} FROM range(1000); CHECKPOINT
    """)
    query = "SELECT count(*) FROM events WHERE event.day = 2 AND event.status = 3"
    print("expected:", [(100,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
