# DuckDB 2.0.1: ORDER BY ... OFFSET skips row groups of NULLs, and ignores the second sort key.
#
# An OFFSET over `unnest`, or with a percentage as its LIMIT, is wrong for the same reason: the
# skipped row groups' counts are deducted from the offset. The result is right with
# `SET disabled_optimizers = 'row_group_pruner'`.
#
# Expected: [(169999,)]
# Actual:   [(292879,)]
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
        CREATE TABLE items AS SELECT range AS id, if(range < 300000, NULL, 1) AS rank
        FROM range(400000);
        CHECKPOINT;
    """)
    query = "SELECT id FROM items ORDER BY rank NULLS FIRST, id DESC LIMIT 1 OFFSET 130000"
    print("actual:  ", connection.execute(query).fetchall())
    connection.execute("SET disabled_optimizers = 'row_group_pruner'")
    print("expected:", connection.execute(query).fetchall())
