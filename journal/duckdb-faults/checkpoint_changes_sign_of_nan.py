# DuckDB 2.0.1: a checkpoint stores a segment of different NaNs as one constant.
#
# Expected: [(1,)]
# Actual:   [(0,)]
#
# Workaround: extension/cpp/patches/segment_flushes.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE samples (value DOUBLE);
        INSERT INTO samples VALUES ('nan'), ('-nan'); CHECKPOINT
    """)
    query = "SELECT count_if(signbit(value)) FROM samples"
    print("expected:", [(1,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
