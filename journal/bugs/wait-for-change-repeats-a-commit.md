# `wait_for_change` returns without a later commit (open)

**Found by** an independent tester (a model).

**Symptom.** After a commit by checkpoint and its writer's close, `wait_for_change` with that commit's version named its table again. After a kill and another writer, it named
every table.

**Cause.** From the source: a checkpoint's summary has such a commit as `UNKNOWN_VERSION`, and `apply_summary` dates it by the version to which the reader advances. A reader that
had seen the commit's own version gave the right result in one run.

**Fix.** None. A header is written before its sync has a version, so only two sources remain, and both were rejected on reading the code:

- The writer's last version, plus one, is only a lower bound. A sync without a commit, such as the one after the previous checkpoint, can take that number. A wait for it would then *miss* the commit, which is worse than a repeat.
- The next sync can record the header's version in the namespace. That is exact, but needs a stored field, which restores, copies and followers must translate, and which must itself cause no sync.

**Test.** `test_wait_for_change_does_not_repeat_a_commit_by_checkpoint` is the expected failure. Its first form used `writer.version`, and passed after a delay, because that
advances within 3 s of a checkpoint.
