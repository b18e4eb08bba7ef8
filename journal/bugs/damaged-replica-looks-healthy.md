# A damaged replica looked healthy until it was promoted

Found by an independent tester (a model). The replica's store lost an object. The follower stayed healthy, `promote` reported success, and queries then failed.

**Cause.** Neither looked at the replica's objects again after the first copy.

**Fix.** The follower compares the index with a listing each minute, and copies the chunks of missing or truncated objects again. `promote` makes the same comparison after its takeover, and warns with a key.
It does not refuse, since the source can be lost. Neither downloads a chunk, so a corrupt object of the right size still needs `pailfs verify`.
`test_restarted_follower_replaces_a_corrupt_object_of_its_replica` is the expected failure for that.

**Cost.** A listing and a scan of the index each minute, or less often if that takes over 1% of the time. `promote` exits later by one such check, at most 30 s, and a writer can open meanwhile.

**Test.** `running_follower_replaces_an_object_that_the_replica_has_lost` and `test_promotion_names_the_objects_that_the_replica_has_lost`.
