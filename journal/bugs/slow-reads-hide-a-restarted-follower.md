# Slow reads hid the restart of a follower in a full store

**Found by** an independent tester (a model), as a gap in [the fix for that restart](restarted-follower-in-a-full-store.md).

**Symptom.** The replica's store was full, and each GET took 2.2 s. After the follower's restart, queries returned old rows without an error for as long as that lasted.

**Cause.** The GET of `unstopped` and the DELETE of `unrestarted` shared a timeout of 2 s, so that they would not delay the next DELETE of `unthrottled`. Each attempt began again with the GET.

**Fix.** They run in a concurrent loop without that timeout, which each DELETE of `unthrottled` notifies.

**Rejected.** A longer timeout only moves the threshold. Without one, in the same loop, a GET that is retried would delay the DELETE that shows throttling.

**Cost.** None. A late DELETE of `unrestarted` can only make readers wait after a stop, and is undone within a minute.

**Test.** `test_replica_in_a_full_store_waits_after_its_follower_is_restarted`, which delays that GET by 2.5 s.
