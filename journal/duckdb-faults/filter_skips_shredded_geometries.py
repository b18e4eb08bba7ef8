# DuckDB 2.0.1: after a checkpoint, a filter on a GEOMETRY skips every full vector.
#
# Expected: [(100000,)]
# Actual:   [(1696,)]
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE routes AS SELECT 'LINESTRING (1 2, 3 4)'::GEOMETRY AS shape FROM range(100000);
        CHECKPOINT;
    """)
    print("expected:", [(100000,)])
    print(
        "actual:  ",
        connection.execute(
            "SELECT count(*) FROM routes WHERE shape = 'LINESTRING (1 2, 3 4)'"
        ).fetchall(),
    )
    connection.close()
