# `import` fenced an old writer whose lease was slow

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** `import` and `restore` fenced a running writer of `2460cd4` whose first lease PUT took 20 s.

**Cause.** That release sends no heartbeats, and a missing lease counted as a close once the manifest was 2 s old.

**Fix.** A command or a standby now waits for the lease until the manifest is 30 s old, unless it has seen that lease.

**Still open.** A longer delay fences the writer, which loses no commit. The bucket is then the same as after its close, so no timeout is
enough, and without one no volume of that release could be imported into.

**Cost.** A command or a standby that starts within 30 s of such a writer's last manifest waits for the rest.

**Test.** `test_import_waits_for_the_slow_lease_of_an_old_writer`, and `tests/known_issues/test_commands.py`.

The same delay made this release's writer wait 32 s for its first commit, because the PUT was retried after 12 s. Its first lease now has a reply
timeout of 30 s, during which it is hedged. `first_commit_waits_for_one_slow_lease_request` tests that.
