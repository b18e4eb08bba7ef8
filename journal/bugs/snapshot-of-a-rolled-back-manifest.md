# A snapshot of a rolled-back manifest reverted the backup

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After an older manifest was put back, `snapshot create` and `copy --snapshot` succeeded, and the target lost commits.

**Cause.** Readers of a named snapshot check for no rollback, since they ask for an old version. Nor did its creator.

**Fix.** The creator makes the check of `copy` while it stores the pending record, and confirms only if that passes.

**Cost.** `snapshot create` also reads the leases, the snapshots and the history's keys. Unmeasured. An unreadable one delays it by up to 65 s.

**Test.** `test_snapshot_of_a_rolled_back_manifest_is_refused`.
