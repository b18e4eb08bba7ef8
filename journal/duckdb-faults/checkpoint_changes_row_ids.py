# DuckDB 2.0.1: a checkpoint changes the row ids that a running transaction has read.
#
# Only a write or an index scan excludes a vacuum. Late materialization joins two scans by row id,
# so a plain ORDER BY ... LIMIT can return other rows too.
#
# Expected: [(1000,)]
# Actual:   [(2000,)]
#
# Workaround: extension/cpp/writer/shared_checkpoints.hpp

import tempfile

import duckdb

QUERY = "SELECT id FROM items WHERE rowid = 1000"

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False}
    ) as connection,
):
    connection.execute("""
        CREATE TABLE items AS SELECT range AS id FROM range(600_000); CHECKPOINT;
        DELETE FROM items WHERE id % 2 = 1
    """).fetchall()
    transaction = connection.cursor().execute("BEGIN")
    print("expected:", transaction.execute(QUERY).fetchall())
    connection.execute("CHECKPOINT").fetchall()
    print("actual:  ", transaction.execute(QUERY).fetchall())
