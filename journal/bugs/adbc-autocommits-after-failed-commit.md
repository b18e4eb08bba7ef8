# After a failed commit, an ADBC connection saved each statement alone

**Finder:** an independent tester (a model), on the clients. Stock DuckDB does the same.

**Symptom:** a program repeated a transfer after a conflict. A reader saw half of it, and each later `commit()` failed although the
statements were saved.

**Cause:** DuckDB's `ConnectionCommit` returns the error of `COMMIT` before it starts the next transaction.

**Fix:** `adbc_ingestion.cpp` starts that transaction when a statement inside that function fails and leaves none. A repeated `commit()`
would then succeed and save nothing, so it is refused until another statement or `rollback()` has run. No attempt failed.

**Cost:** each `BEGIN`, `COMMIT` and `ROLLBACK` statement of any client reads its call stack; unmeasured. After the refusal, the
connection needs `rollback()`.

**Test:** `test_failed_commit_does_not_enable_autocommit` in `tests/clients/test_adbc.py`.
