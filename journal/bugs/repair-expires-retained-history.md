# A repair expired retained history

**Found by** an independent tester (a model), on recovery.

**Symptom.** After `retention URL 7d` and the loss of the manifest, `repair` deleted restore points by the earlier retention.

**Cause.** Only the manifest had the new settings, and the repair's writer collected when it closed.

**Fix.** Each change of the settings is also stored under `settings/`, with the volume id and the revision in its key, so a late PUT or
DELETE harms nothing. A replacement manifest takes the newest. Its writer does not collect, since an earlier release may have made the change.

**Cost.** One small object for each change.

**Test.** `test_repair_keeps_the_settings_that_only_the_lost_manifest_had`.
