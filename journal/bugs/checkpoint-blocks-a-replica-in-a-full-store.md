# A checkpoint of the source blocked a replica in a full store

**Found by** an independent tester (a model), as a regression of [this fix](replica-answers-with-old-data-in-a-full-store.md).

**Symptom.** The source's writer only checkpointed or closed. The replica had every row, and its queries waited until its store had space.

**Cause.** The follower compared the versions of the last syncs, and a checkpoint is a sync.

**Fix.** It keeps its marker if the source has no WAL, and the checkpoint's summary has no commit after the replica's version. A branch's publication has the same check.

**Cost.** A checkpoint without a summary still counts as a commit: that of a mount, or of an encrypted database. So does a header that cannot be read within 10 s.

**Open.** A full store admits only DELETEs, so each change of the readers' state [uses up a marker](restarted-follower-in-a-full-store.md).
If the source is lost while they wait, they wait until the follower is stopped. Showing a stop there would spend the last markers on any outage of 12 s, so the wait was kept.
`test_replica_in_a_full_store_answers_after_its_source_is_lost` is the expected failure.

**Test.** `test_replica_in_a_full_store_keeps_its_marker_until_a_checkpoint_has_a_new_commit`.
