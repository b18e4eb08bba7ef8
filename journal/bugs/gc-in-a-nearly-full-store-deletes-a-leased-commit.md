# `gc` in a nearly full store deleted a commit under a lease

**Found by** an independent tester (a model).

**Symptom.** The store refused the history summary for lack of space, and accepted leases. A reader opened an expired commit while `gc` was deleting its objects, and its queries failed.

**Cause.** A regression of the fix for a nearly full store. A round that cannot record the journal's new start assumed that the store refuses each lease too. That held only while such a round needed a refused probe.

**Fix.** After an accepted probe, the round tries to store a lease. If it can, it keeps the commits.

**Second fix.** `retention URL 0s` deleted them regardless, since nothing else can make room, so a reader that opened an older commit meanwhile got errors. It now first stores a summary that has the new start, but neither the ages nor the newly deleted restore points.
That is smaller than a lease. The guess that this needs a format change was wrong.

**Still open.** If the store refuses even that summary and accepts leases, the command deletes the commits: a store that cannot be freed is worse. That takes a summary with many ranges of earlier deletes, and a free space between the two sizes.

**Test.** `collector_keeps_commits_whose_expiry_it_cannot_record_unless_leases_are_refused`, `lower_retention_records_the_expiry_of_commits_in_a_store_that_has_room_for_a_lease`, and the expected failure `test_retention_in_a_nearly_full_store_deletes_no_commit_that_readers_can_open`.
