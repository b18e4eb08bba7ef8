# A deleted marker blocked the queries of a replica

**Found by** an independent tester (a model), as two regressions of [this fix](follower-without-a-record-counts-as-stopped.md).

**Symptom.** No query returned once the replica's store was full, and both remedies, a restart and a promotion, need a write. After 5 s of throttling and then a failure of the follower's network,
the queries of a current replica blocked for the whole failure.

**Cause.** The follower deleted `unthrottled` for any deferred write, and could not store it again.

**Fix.** It deletes the marker only for throttling, and only once its lag exceeds 2 s. A full store lasts until an operator acts, so it counts as an outage of the follower again.

**Cost.** In a full store, queries without `max_staleness` get the replica's newest version, as in the previous release.

**Open.** If the follower is throttled *and behind* when it ends or is cut off, queries wait until it resumes. The bucket is then the same as if the throttling had continued, so an expiry of the signal would bring back the old answers.

**Test.** `test_replica_is_readable_in_a_full_store` and `test_throttled_follower_keeps_its_marker_while_the_replica_is_current`.
