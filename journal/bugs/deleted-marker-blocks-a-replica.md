# A deleted marker blocked the queries of a replica

**Found by** an independent tester (a model), as two regressions of [this fix](follower-without-a-record-counts-as-stopped.md).

**Symptom.** No query returned once the replica's store was full, and both remedies, a restart and a promotion, need a write. After 5 s of throttling and then a failure of the follower's network,
the queries of a current replica blocked for the whole failure.

**Cause.** The follower deleted `unthrottled` for any deferred write, and could not store it again.

**Fix.** It deletes the marker only once its lag exceeds 2 s, and [in a full store](replica-answers-with-old-data-in-a-full-store.md) only once the source has a later sync.

**Open.** If the follower is throttled *and behind* when it ends or is cut off, queries wait until it resumes. The bucket is then the same as if the throttling had continued, so an expiry of the signal would bring back the old answers.
A countdown was considered: several markers, deleted at growing intervals, and an outage once the next DELETE is late. It turns each interval of refused DELETEs into old answers, where today one admitted DELETE is enough.
`test_replica_answers_after_its_throttled_follower_is_killed` is the expected failure.

**Test.** `test_throttled_follower_keeps_its_marker_while_the_replica_is_current`.
