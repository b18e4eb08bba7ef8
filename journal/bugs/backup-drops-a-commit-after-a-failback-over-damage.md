# A backup dropped a commit after a failback over damage

Found by an independent tester (a model). A volume lost the objects of a commit that its replica lacked, and was replaced by the failback. The next plain `copy` removed that commit from the backup, its only intact copy.

**Cause.** `restore`, `import --replace` and `copy --replace` record the commits that they replace while damaged, and the follower did not.

**Fix.** Before its first copy with `--replace` into a damaged target, the follower records the versions after the one that the source has kept.

**Cost.** One PUT in that case.

**Test.** `test_backup_keeps_a_commit_that_the_way_back_has_replaced_while_damaged`.
