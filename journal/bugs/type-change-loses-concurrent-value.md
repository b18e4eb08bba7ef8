# A migration that split a column lost a concurrent value

**Finder:** an independent tester (a model).

**Symptom:** a transaction copied the unit of `weight` to another column, and converted `weight` to a number. A concurrent row was
converted, but its unit was in no column. Both had committed.

**Cause:** [a conversion conflicted](table-rebuild-loses-commit.md) only if the transaction had copied values out of the table, or had added a column.

**First fix:** it also conflicted if the transaction had inserted rows into the table, or had updated another column before the conversion. A second tester still lost the value
with an `UPDATE` that matched no row of its snapshot, and with a client that wrote the values back after the conversion. Neither leaves a change before the conversion.

**Wrong guess:** that a list of the ways to copy a value can be complete. A client can store what it has read anywhere, even after the commit.

**Fix:** the rule now asks only whether the conversion can lose something. It conflicts with a commit that the transaction cannot see if the transaction has read the table before it,
unless it is a plain cast that keeps each value or fails: between integers, to a wider decimal or float, from a date to a timestamp, or of a scalar to text. The lists of copies and of writes are gone.
A conversion to a struct, which was exempt because it adds fields, now counts too.

**Cost:** a transaction that reads or updates a table, and then converts one of its columns with `USING` or a lossy cast, must be repeated if another has changed that table since its start.
Under steady ingest into that table, it needs a pause of the ingest, or the cleanup inside the `USING`. A lossless cast, and a conversion before all reads, now never conflict.

**Test:** `test_lossy_conversion_after_a_read_conflicts_with_a_concurrent_row` and the next in `tests/extension/test_transaction_conflicts.py`.
