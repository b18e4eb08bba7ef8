# A rebuilt manifest ended the replication

Found by an independent tester (a model). After a replica had lost its manifest, `repair` or `restore` made it an ordinary volume. It then
accepted a writer without a promotion, its readers reported no lag, and its follower needed `--replace`. A promoted volume lost its
promotion in the same way, so a follower that was restarted with `--replace` discarded its commits.

**Cause.** The replacement of a lost manifest started without `replication`.

**Fix.** It takes that record from the newest stored version. A replica names the source's sync of the restored version, from which its follower resumes.

**Cost.** A volume that has stored no version since its promotion is rebuilt as a replica, and needs `promote` again.

**Tests.** `test_replica_stays_one_when_its_lost_manifest_is_replaced` and `test_promotion_outlasts_the_loss_of_the_manifest`.
