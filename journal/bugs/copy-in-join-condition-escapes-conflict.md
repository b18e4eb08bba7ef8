# A migration that copied through a join's condition erased a concurrent commit

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a transaction archived values of `items` through `LEFT JOIN ... ON EXISTS (FROM items ...)`, and erased the column with
`ALTER TYPE`. It committed beside another transaction, whose value was then in neither table.

**Cause:** `RecordTableCopies` visited only an operator's children, and DuckDB plans such a subquery later.

**Fix:** it uses `ListSubplans`, as the record of scanned tables does. No attempt failed.

**Cost:** that migration conflicts as any other does.

**Test:** the case `join_condition` of `test_migration_conflicts_with_a_commit_that_its_copy_lacks`.
