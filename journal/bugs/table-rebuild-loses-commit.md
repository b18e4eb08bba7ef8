# A migration that copied a table lost a concurrent commit

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a transaction copied a table or a column and dropped the original, as `CREATE OR REPLACE TABLE t AS FROM t` does.
A row that another connection had committed after its snapshot was gone, and both commits had returned.

**Cause:** DuckDB fails a row change that follows the drop, but never compares a drop with earlier commits.

**Fix:** `RowConflicts` fails a transaction that drops a table or a column, if a commit that it cannot see has changed that
table's rows. A transaction that writes no row and creates no table has copied nothing, and is exempt.

**Cost:** such a transaction must be repeated, even if it has not read the dropped table. The writer keeps a few bytes for each
commit until all older transactions have ended.

**Test:** `test_migration_conflicts_with_a_commit_that_its_copy_lacks` in `tests/extension/test_transaction_conflicts.py`.
