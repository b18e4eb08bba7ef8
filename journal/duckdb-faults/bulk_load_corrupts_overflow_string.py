# DuckDB 2.0.1: a bulk load's transaction reads long strings with the default block size.
#
# Expected: [(0,)]
# Actual:   [(2,)]
#
# Workaround: extension/cpp/patches/segment_flushes.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute(f"""
        ATTACH '{directory}/small.duckdb' (BLOCK_SIZE 16384); USE small;
        CREATE TABLE items (id BIGINT, note TEXT);
        BEGIN; INSERT INTO items
        SELECT range, if(range % 614399 = 0, repeat(md5(range::TEXT), 512), NULL)
        FROM range(700000)
    """)
    query = "SELECT count_if(note <> repeat(md5(id::TEXT), 512)) FROM items WHERE note NOTNULL"
    print("expected:", [(0,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
