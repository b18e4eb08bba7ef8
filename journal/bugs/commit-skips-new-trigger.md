# A commit skipped a trigger that was created during its transaction

Found by an independent tester (a model), on the extension's writer. The row was committed after `CREATE TRIGGER` had
returned, and neither the trigger nor a backfill saw it.

**Cause.** A trigger creates no version of its table, so DuckDB found no conflict.

**Fix.** `ValidateCommit` refuses changes of a table that has a trigger newer than the snapshot.

**Cost.** Such a transaction must be repeated, as after an `ALTER`.

**Test.** `test_commit_conflicts_with_a_trigger_that_it_has_missed` in `tests/extension/test_shared_table_state.py`.
