# DuckDB 2.0.1: after a checkpoint, the minimum of a column of infinite dates is finite.
#
# Expected: [('infinity',)]
# Actual:   [('5881580-07-10',)]
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE prices AS SELECT DATE 'infinity' AS valid_to FROM range(2);
        CHECKPOINT;
    """)
    print("expected:", [("infinity",)])
    print("actual:  ", connection.execute("SELECT min(valid_to)::VARCHAR FROM prices").fetchall())
    connection.close()
