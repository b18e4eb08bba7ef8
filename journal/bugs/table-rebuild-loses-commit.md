# A migration that copied a table lost a concurrent commit

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a transaction copied a table or a column and dropped the original, as `CREATE OR REPLACE TABLE t AS FROM t` does.
A row that another connection had committed after its snapshot was gone, and both commits had returned.

**Cause:** DuckDB fails a row change that follows the drop, but never compares a drop with earlier commits.

**Fix:** `RowConflicts` fails a transaction that has scanned a table, and drops or renames it, or drops a column or a field, if
a commit that it cannot see has changed that table's rows.

**Failed attempt:** the first rule covered only drops, in a transaction that writes rows. A second tester lost the commit through
a swap of names, the drop of a struct's field, and `COPY TO` before the drop. A third did so with a copy whose scan the optimizer
removes, so a scan counts from its binding.

A conversion of a column counts only if the transaction has also added a table or a column, or has copied the table to another one,
to a variable or to a file. A fourth tester found those copies, and conversions to the same type, missing. Counting every one refused an
`UPDATE` before an `ALTER TYPE`, and counting none lost what a narrowing conversion dropped.

**Cost:** such a transaction must be repeated. The writer keeps a few bytes for each commit until all older transactions have
ended.

**Test:** `test_migration_conflicts_with_a_commit_that_its_copy_lacks` and the next in `tests/extension/test_transaction_conflicts.py`.
