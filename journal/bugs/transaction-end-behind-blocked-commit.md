# A transaction could not end behind a blocked commit

**Found by** a model, while it fixed [the writer's other waits](writer-waits-never-end.md).

**Symptom.** While the store blocked a commit, a `ROLLBACK`, a close or a query's last fetch on the writer waited too, and ignored
interrupts and `max_execution_time`.

**Cause.** DuckDB syncs the WAL under the transaction lock, which the end of every transaction needs.

**Fix.** The committing thread releases that lock during the sync. A transaction that starts meanwhile would see the unsaved
commit, so it is discarded before its first use, and starts again after the sync.

**Not chosen.** Handing the ending transaction to the committing thread: its local storage refers to a connection that can close.

**What remains.** The rollback of a schema change still waits for the commit permit, since it changes names that a commit writes to
the WAL. It cannot fail or be interrupted. `tests/known_issues/test_availability.py` shows it.

**Cost.** One more lock for each commit, and two atomic reads for each transaction; unmeasured.

**Tests.** The first two of `tests/extension/test_writer_deadlocks.py`.
