# DuckDB 2.0.1: COPY FROM DATABASE and EXPORT DATABASE omit triggers.
#
# Expected: [(1,)]
# Actual:   [(0,)]
#
# Workaround: extension/cpp/patches/copied_triggers.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE items (id INT); CREATE TABLE audit (id INT);
        CREATE TRIGGER log_item AFTER INSERT ON items FOR EACH STATEMENT INSERT INTO audit SELECT 1;
        ATTACH ':memory:' AS target; COPY FROM DATABASE x TO target
    """)
    query = "SELECT count(*) FROM duckdb_triggers() WHERE database_name = 'target'"
    print("expected:", [(1,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
