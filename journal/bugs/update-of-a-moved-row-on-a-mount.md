# An update of a concurrently moved row was lost

**Found by** an independent tester (a model), on the mount. Overlapping updates of a number and of a list both committed, and the number's was lost.

**Cause.** That of [overlapping-row-changes.md](overlapping-row-changes.md). DuckDB updates a list by a delete and an insert, which do not conflict with an update.

**Fix.** `wal/moved_rows.rs` keeps the rows that a commit has deleted from a table into which it also inserts. A later update of one is refused.

**Still open.** In the other order, the bytes are those of an update, and then of a correct replacement that sets the old value. A checkpoint or a schema
change between the two commits also hides it.

**Cost.** An update beside a plain delete of its row fails too, if that commit also inserts. The ids stay in memory until the checkpoint; not measured.

**Test.** `test_update_of_a_concurrently_moved_row_is_refused` in `tests/reports/test_mount_verification.py`.
