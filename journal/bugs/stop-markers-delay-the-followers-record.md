# Slow PUTs made a running follower count as stopped

**Found by** an independent tester (a model), as a regression of [the markers of a stop and a restart](restarted-follower-in-a-full-store.md).

**Symptom.** Each PUT to the replica's store took 4.5 s, and none failed. Before every 60th record, readers saw no record for 19 s, and took that for an outage.
Queries with `min_version` failed with "the follower has stopped", and others lacked commits that were 16.8 s old.

**Cause.** The follower stored three markers in sequence before that record, instead of one. The gap reached 12 s at 2.75 s a PUT, instead of 5.5 s.

**Fix.** A concurrent loop of the session stores `unstopped` and then `unrestarted`, once a minute. The record waits only for `unthrottled`, as it did before the regression.
The two markers need an order between them, but none with the record: if they are missing, readers wait.

**Rejected.** Storing the three markers concurrently: `unrestarted` without `unstopped` shows a stop. Moving `unthrottled` to that loop too: its PUT would no longer be ordered with the record that it applies to.

**Cost.** If the store fills up before a follower has stored both markers for the first time, its stop does not end the readers' wait.

**Test.** `test_slow_put_of_a_stop_marker_delays_no_record`.
