# `wait_for_change` returns without a later commit (open)

**Found by** an independent tester (a model).

**Symptom.** After a commit by checkpoint and its writer's close, `wait_for_change` with that commit's version named its table again. After a kill and another writer, it named
every table.

**Cause.** From the source: a checkpoint's summary has such a commit as `UNKNOWN_VERSION`, and `apply_summary` dates it by the version to which the reader advances. A reader that
had seen the commit's own version gave the right result in one run.

**Fix.** No fix was attempted.

**Test.** `test_wait_for_change_does_not_repeat_a_commit_by_checkpoint` is the expected failure. Its first form used `writer.version`, and passed after a delay, because that
advances within 3 s of a checkpoint.
