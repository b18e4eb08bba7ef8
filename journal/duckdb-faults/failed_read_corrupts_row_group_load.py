# DuckDB 2.0.1: after one failed read, a table stays unreadable until the database is opened again.
#
# `RowGroupSegmentTree::LoadSegment` leaves its `MetadataReader` in the middle of a row group. The
# truncation stands for any transient read error.
#
# Expected: one IOException, and 99 times [(4096000,)]
# Actual:   one IOException, and 99 times SerializationException
#
# Workaround: extension/cpp/replay/row_group_loading.hpp

import tempfile
from collections import Counter
from pathlib import Path

import duckdb

with tempfile.TemporaryDirectory() as directory:
    path = Path(directory, "test.duckdb")
    with duckdb.connect() as writer:
        writer.execute(f"ATTACH '{path}' AS db (ROW_GROUP_SIZE 2048, BLOCK_SIZE 16384)")
        writer.execute("CREATE TABLE db.t AS SELECT 1 AS value FROM range(4096000); CHECKPOINT db")
    content = path.read_bytes()
    reader = duckdb.connect(path, read_only=True)
    outcomes: Counter[str] = Counter()
    path.write_bytes(b"")
    for _ in range(100):
        try:
            outcomes[str(reader.execute("SELECT sum(value) FROM t").fetchall())] += 1
        except duckdb.Error as error:
            outcomes[type(error).__name__] += 1
        if path.stat().st_size == 0:
            path.write_bytes(content)
    print("expected:", {"IOException": 1, "[(4096000,)]": 99})
    print("actual:  ", dict(outcomes))
