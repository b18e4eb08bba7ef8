# An unreadable record blocks writers

**Found by** an independent tester (a model), on MinIO. **Open in part.**

**Symptom.** After damage of `history-summary` or `owner` on MinIO's disk, writers, `repair` and `gc` failed after 60 s, and named that key. A damaged `heartbeat` fails `import`.

**Cause.** MinIO answers 503 `SlowDownRead` for such an object, as it does while too many drives are offline. The first two records can show a rollback, so ignoring that reply would skip the check in an outage.

**Fix.** `repair` deletes one of these records, or `snapshot-summary`, after ten such replies in 20 s, between which the store has returned the manifest. Each already counts as absent if its bytes are damaged.
Plain throttling deletes nothing. Neither does `repair` delete the first two if the manifest is lost, or if the last writer's heartbeat shows a rollback.
With one flipped bit in `xl.meta` on a real MinIO, `repair` took 20 s for each of those two, and `import` and `gc` then worked.

**What stays.** A writer and `gc` fail until then. Drives that are offline can hide a record and not the manifest, and a writer that gave the record up by itself would then accept a rolled-back manifest.

**Cost.** Four GETs in each `repair`.

**Test.** `repair_deletes_a_record_that_is_damaged_on_the_drives_and_keeps_a_throttled_one`, and the test after it. `test_writer_opens_beside_an_unreadable_summary` is the expected failure.
