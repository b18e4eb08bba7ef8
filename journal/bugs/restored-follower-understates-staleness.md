# A restored follower reported old data as current

**Found by** an independent tester (a model).

**Symptom.** After a pause of 20 s that the follower's monotonic clock omitted, a reader of its replica met `max_staleness=10` without a commit that was 22 s old.

**Cause.** [The correction of such pauses](restored-machine-answers-with-old-data.md) missed the follower's record. And the reader converted the records from before the pause with the bound on the clocks that it got afterwards.

**Fix.** The follower corrects its confirmation and its lag. A reader converts each record when it arrives.

**Rejected.** Adding the steps to all times of the record. A step without a pause would then make the replica look newer.

**Cost.** A later, tighter bound no longer improves an earlier record.

**Also.** A mount's `freshness.json` reported at most the machine's uptime after such a pause, since it subtracted the pause from a time that cannot be negative. It now adds the pause to the age.

**Test.** `test_record_of_a_follower_includes_the_pause` and `pause_that_the_follower_omits_makes_no_confirmation_newer`.
