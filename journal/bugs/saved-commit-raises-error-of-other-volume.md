# A saved `COMMIT` raised the error of another volume

**Finder:** an independent tester (a model).

**Symptom:** a transaction read one writer and wrote another. Its `COMMIT` was saved, and raised `writer fenced`, so a retry duplicated
its rows. The first writer had failed in a checkpoint, or had been detached and fenced.

**Causes:** a failed checkpoint invalidates its database, and DuckDB then fails the commit of each transaction that has accessed it, after
it has committed the others. And the last transaction of a detached database closes it after its commit, and raises the error of
the last checkpoint.

**Fix:** DuckDB never sees a writer as invalidated, since the writer's own failure refuses its statements. A close has no checkpoint if
the writer has failed, or if a transaction outlasts the `DETACH`.

**Rejected:** catching the error of that checkpoint. The `COMMIT` would still wait for the other volume's store, and only a subclass of
DuckDB's storage manager could catch it.

**Cost:** such a close leaves the WAL to the next writer. The `DETACH` of a fenced writer no longer raises an error.

**Not covered:** a local file that the transaction has read can still fail its `COMMIT` in both ways, as in stock DuckDB.

**Test:** `test_commit_succeeds_after_...` in `tests/extension/test_other_volumes.py`.
