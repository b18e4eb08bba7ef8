# DuckDB 2.0.1: the statistics of a VARIANT column omit its unshredded row groups.
#
# Expected: [(1,)]
# Actual:   [(0,)]
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE events AS SELECT {'day': 1}::VARIANT AS payload FROM range(40000);
        CHECKPOINT;
        INSERT INTO events VALUES ({'day': 2});
        CHECKPOINT;
    """)
    print("expected:", [(1,)])
    print(
        "actual:  ",
        connection.execute("SELECT count(*) FROM events WHERE payload.day::INT = 2").fetchall(),
    )
    connection.close()
