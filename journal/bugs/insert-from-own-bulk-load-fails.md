# An insert from its transaction's bulk load fails

**Finder:** a seeded checker of values. A local file does the same. The bug is open.

**Symptom:** after a bulk load, `INSERT INTO t SELECT ... FROM t RETURNING 1` in that transaction fails with "INTERNAL Error: ... multiple readers
active". After a rollback, the writer continues. Nothing is lost.

**Cause,** inferred from the source: the load leaves a partial block in memory. The scan pins it, and the insert fills and writes it.

**Not attempted:** writing the partial blocks before such a statement. That changes when a load's blocks become persistent, which the rules for
bulk loads depend on, and would end only an error.

**Workaround:** commit the load first, or `SET enable_optimistic_write = false`.

**Test:** the expected failure `test_transaction_can_copy_the_rows_of_its_bulk_load`.
