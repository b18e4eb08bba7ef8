# A value that replaced a bulk load's NULL was lost

**Found by** an independent tester (a model), on the mount. The client had 595, and the recovery stored 0.

**Cause.** A transaction updates a written row group of its own bulk load to NULL. The WAL gets a row with a NULL, while the client
keeps the value under it. A later update back to that value looks unchanged to the client, so it logs only that the row is not NULL.

**Fix.** `wal/omitted_values.rs` finds each row that a commit makes non-NULL without a value, after a load of at least 2,048 rows in
that WAL. That alone would refuse plain updates. So the recovery replays the WAL up to that load, and the commit is refused only if the row
is NULL there. Excusing each row with a logged update to NULL is not enough: the client also logs one for a row that is NULL already.

**Cost.** Such a commit fails, and succeeds after a `CHECKPOINT`. So does one that restores a value across an `ALTER` that follows a load.
Each suspect commit costs a replay, and the mount holds each `UPDATE` entry whole; neither was measured. An existing WAL is replayed as before.

**Tests.** `test_update_whose_value_is_not_logged_is_refused` and `test_updates_of_nulls_after_a_bulk_load_are_replayed` in `tests/reports/test_mount_replays.py`.
