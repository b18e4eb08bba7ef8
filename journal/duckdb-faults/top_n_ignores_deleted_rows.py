# DuckDB 2.0.1: ORDER BY ... LIMIT returns a wrong row after the maximum has been deleted.
#
# The result is right with `SET disabled_optimizers = 'row_group_pruner'`. No WAL replay is needed.
#
# Expected: [(999,)]
# Actual:   [(5,)]
#
# Workaround: extension/cpp/patches/scan_pruning.hpp

import tempfile

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False}
    ) as connection,
):
    connection.execute("""
        CREATE TABLE items AS SELECT range AS id FROM range(1000);
        CHECKPOINT;
        INSERT INTO items VALUES (5), (2000);
        DELETE FROM items WHERE id = 2000;
    """)
    query = "SELECT id FROM items ORDER BY id DESC LIMIT 1"
    print("actual:  ", connection.execute(query).fetchall())
    connection.execute("SET disabled_optimizers = 'row_group_pruner'")
    print("expected:", connection.execute(query).fetchall())
