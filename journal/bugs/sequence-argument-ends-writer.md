# `EXECUTE query(nextval(...))` ended the writer

Found by a model that compared statements on the writer and on a local file. A local file's instance is invalidated too.

**Cause.** DuckDB takes a prepared statement's properties for the whole `EXECUTE`, so the transaction was read-only
although it had advanced a sequence.

**Fix.** A transaction with changes is marked as a write before its commit.

**Cost.** None.

**Test.** `test_argument_of_a_prepared_query_advances_a_sequence` in `tests/extension/test_early_commits.py`.
