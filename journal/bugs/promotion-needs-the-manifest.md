# A replica that had lost its manifest could not be promoted

**Found by** an independent tester (a model).

**Symptom.** `promote` failed with "cannot create a volume", until `repair` had downloaded and verified the whole replica.

**Fix.** If the manifest is lost, and the newest stored version is a replica's, `promote` rebuilds it as `repair` does, and then promotes. It refuses if a later commit can exist, as after a killed follower, and names `repair`.

**Rejected.** Promoting the last restore point regardless. The replica's readers have seen the later commits, and its journal can still have most of them.

**Test.** `test_replica_without_its_manifest_is_promoted_with_every_commit`, and the test after it.
