# A failed rollback frees updates that tables still link to

**Found by** an independent tester (a model).

**Symptom.** A `COMMIT` or `ROLLBACK` of an `UPDATE` ran out of memory. The writer ended, as documented, but a running query, or another transaction's cleanup, then crashed the process.

**Cause.** DuckDB destroys a transaction even if its rollback has failed. The table's update chains still pointed into its undo buffer.

**Fix.** The writer undoes the changes itself, and takes the undo buffer. DuckDB then ends a transaction without changes. After a failure, that buffer lives until the database is detached.
Pinning the whole buffer first was rejected: a rollback that is larger than the memory would fail, and a neighboring update's buffer can fail too.

**Cost.** None.

**Test.** `test_running_query_survives_a_failed_rollback_of_its_rows` in `tests/extension/test_failed_cleanup.py`.
