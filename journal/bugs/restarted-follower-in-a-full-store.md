# A replica answered with old data after its follower was restarted in a full store

**Found by** an independent tester (a model), as the limit of [an earlier fix](replica-answers-with-old-data-in-a-full-store.md).

**Symptom.** A full store kept the replica behind, and its follower got SIGTERM and was started again. Queries lacked commits of any age, without an error.

**Cause.** A full store admits only DELETEs. The first follower had deleted `unthrottled` to show its lag, and its record to show its stop. The second had nothing left to delete.

**Fix.** A follower stores two further markers while there is space, and its record stays.

| Deleted marker | Event | Queries |
|---|---|---|
| `unthrottled` | Deferred writes or a full store keep the follower behind | Wait |
| And `unstopped` | It gets SIGTERM in that full store | Answer after 12 s |
| And `unrestarted` | The next follower is behind too | Wait |

Any stock of markers is finite, so its last state must be the one that waits. Markers that were never stored also give that state.

**Rejected.** Showing no stop at all. That is less code, and leaves an operator who has lost the source without a way to unblock the queries.
The record as the last marker: a replica of an earlier release's follower can lack both it and the markers.

**Cost.** Two more PUTs a minute, and two more GETs in a reader's poll that misses `unthrottled`. Queries wait after a second stop in the same full store, until a follower finds space, or the replica is promoted.
`test_replica_in_a_full_store_answers_after_the_second_stop_of_its_follower` is the expected failure of that wait.

At first, the markers [delayed the record](stop-markers-delay-the-followers-record.md), and [slow reads hid the restart](slow-reads-hide-a-restarted-follower.md).

**Test.** `test_replica_in_a_full_store_waits_after_its_follower_is_restarted`.
