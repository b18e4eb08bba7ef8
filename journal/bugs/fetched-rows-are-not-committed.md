# `fetchone()` returned rows and sequence values that were never saved

Found by an independent tester (a model), on the extension's writer. `WITH added AS (INSERT ... RETURNING id) FROM
added` returned its row, and a clean close lost it. After `SELECT nextval(...)` with `fetchone()`, the next writer
repeated committed ids.

**Cause.** Clients stream a `SELECT`, and DuckDB commits it only after the last fetch. A sequence's value reached the
WAL only with the transaction that had drawn it.

**Fix.** A statement that changes a writer and returns rows runs to its end into a buffer, and autocommits, during its
submission. Marking DuckDB's result as retained instead would fail each client that opens a stream. Each commit to the
WAL also saves every sequence that any transaction has advanced.

**Cost.** Such a result is buffered, with spilling, and its last pipeline has one thread. Each commit lists the
sequences. Both are unmeasured.

**Test.** `tests/extension/test_early_commits.py`.
