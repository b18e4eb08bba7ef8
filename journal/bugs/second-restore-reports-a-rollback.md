# A second restore reported a rollback

**Found by** an independent tester (a model), on MinIO, without history.

**Symptom.** After a manifest was lost twice with no commit in between, `restore` repeated its version, and failed with "rolled back".

**Cause.** The replacement's version exceeded those of the restore points, snapshots and leases, but not that of the owner record.

**Fix.** It exceeds every version that the check for a rollback reads.

**Cost.** Three more requests when a lost manifest is replaced.

**Test.** `test_manifest_is_restored_twice_without_a_commit_in_between`.
