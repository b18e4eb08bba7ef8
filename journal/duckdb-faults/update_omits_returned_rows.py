# DuckDB 2.0.1: an UPDATE that replaces rows omits some from RETURNING at a row group's end.
#
# Expected: 188235
# Actual:   186789
#
# Workaround: extension/cpp/patches/row_writes.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE items AS SELECT range AS id, [0] AS tags FROM range(200000);
    """)
    print("expected:", 188235)
    print(
        "actual:  ",
        len(
            connection.execute(
                "UPDATE items SET tags = [1] WHERE id % 17 > 0 RETURNING id"
            ).fetchall()
        ),
    )
    connection.close()
