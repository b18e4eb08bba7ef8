# `gc` in a nearly full store deleted a commit under a lease

**Found by** an independent tester (a model).

**Symptom.** The store refused the history summary for lack of space, and accepted leases. A reader opened an expired commit while `gc` was deleting its objects, and its queries failed.

**Cause.** A regression of the fix for a nearly full store. A round that cannot record the journal's new start assumed that the store refuses each lease too. That held only while such a round needed a refused probe.

**Fix.** After an accepted probe, the round tries to store a lease. If it can, it keeps the commits.

**Still open.** `retention URL 0s` deletes them regardless if the store refuses its manifest, since nothing else can make room, and a store that cannot be freed is worse. A reader that opens an older commit during that command can get errors. A fix needs a record of the start that is smaller than a lease, which is a format change.

**Test.** `collector_keeps_commits_whose_expiry_it_cannot_record_unless_leases_are_refused`, and the expected failure `test_retention_in_a_nearly_full_store_deletes_no_commit_that_readers_can_open`.
