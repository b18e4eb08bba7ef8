# DuckDB 2.0.1: a large sort ignores its first key if all values share 12 bytes.
#
# Expected: [(4249999,)]
# Actual:   a later row
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE visits AS
        SELECT 'https://example.com/' || range % 2 AS url, range::DOUBLE AS id
        FROM range(8500000);
        CREATE TABLE sorted AS SELECT id FROM visits ORDER BY url, id
    """)
    query = "SELECT max(rowid) FROM sorted WHERE id % 2 = 0"
    print("expected:", [(4249999,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
