# `export` waited on a full disk

**Found by** an independent tester (a model), on the commands.

**Symptom.** With room for the database once but not twice, the `export` of a version with a WAL logged a warning, and kept the disk full
for up to 5 minutes instead of failing.

**Cause.** The WAL is applied in a temporary `file://` volume, whose writer retried `ENOSPC` like an outage.

**Fix.** Both writers of that volume, the import and the checkpoint's daemon, fail once all writes have failed for 2 s for lack of space.
Other volumes still wait. A shorter sync timeout was rejected, since it would also fail on a slow disk.

**Cost.** The export no longer waits for someone to free space. The daemon has one more hidden option.

**Test.** `test_export_fails_at_once_if_its_temporary_volume_fills_the_disk`, and `test_export_fails_if_its_checkpoint_fills_the_disk`.
