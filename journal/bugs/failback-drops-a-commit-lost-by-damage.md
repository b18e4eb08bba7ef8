# A failback dropped the only intact copy of a commit

Found by an independent tester (a model). A promoted replica had lost an object, and was restored to an earlier snapshot. The follower of the failback then removed the lost table from the intact first region, without `--replace`.

**Cause.** The follower compared only the commit that the promotion had kept with the target's last one. It read the source's `lineage` only for a target that was already a replica.

**Fix.** If the lineage does not rule out that damage has taken the promotion's version, the target needs `--replace --discard-version`. `--replace` alone is not enough, since the manual tells users to pass it for unreplicated commits.
The check is repeated for the version of the first copy, because a restore can follow the takeover.

**Cost.** One GET at the start. The follower also refuses if the restored version happens to have all replicated commits.

**Test.** `test_way_back_keeps_a_commit_that_the_source_has_lost_by_damage`.
