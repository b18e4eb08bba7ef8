# A migration that split a column lost a concurrent value

**Finder:** an independent tester (a model).

**Symptom:** a transaction copied the unit of `weight` to another column, and converted `weight` to a number. A concurrent row was
converted, but its unit was in no column. Both had committed.

**Cause:** [a conversion conflicted](table-rebuild-loses-commit.md) only if the transaction had copied values out of the table, or had added a column.

**Fix:** it also conflicts if the transaction has read the table, and has inserted rows into it, or has updated another column before the
conversion. That is decided from the transaction's changes, so it covers prepared statements, and values that have passed through the client.

**Cost:** the rule does not know which columns were read. An unrelated `UPDATE` of another column before an `ALTER TYPE` now also conflicts
with a concurrent commit. An in-place `UPDATE` of the converted column does not, unless that is nested, or keeps its type.

**Open:** the value is still lost if the copying `UPDATE` matches no row of its snapshot, or if the client writes the values back after the
conversion. Neither leaves a change before the conversion. `test_conversion_keeps_the_unit_of_a_concurrent_row` is the expected failure.

**Test:** `test_migration_conflicts_with_a_commit_that_its_copy_lacks` and the next in `tests/extension/test_transaction_conflicts.py`.
