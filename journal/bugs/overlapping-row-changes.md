# Two overlapping changes of a row both committed, and one was lost

**Finder:** an independent tester (a model), on the extension.

**Symptom:** an update to NULL in an older snapshot overwrote a committed value. A row that was moved to another table lost a
concurrent update. An update of a row that another connection had deleted reported one row, and changed none.

**Cause:** DuckDB compares an update only with those of the same segment, and values and validity have separate ones. It never
compares an update with a delete. `RowConflicts` covered only a delete in a table into which the transaction also inserted.

**Fix:** `RowConflicts` fails the later commit of two overlapping changes of one row, unless both update [different columns](../column-conflicts.md) in place.

**Cost:** an update beside a plain delete now conflicts too. One
existing test asserted that those commit; it now asserts that only for different rows.

**Test:** `test_changes_that_would_lose_an_update_conflict` in `tests/extension/test_transaction_conflicts.py`.
