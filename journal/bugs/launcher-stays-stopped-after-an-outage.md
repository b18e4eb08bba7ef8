# `runuser` stayed stopped after an outage

**Found by** an independent tester (a model), on the mount. A client finished after an outage of 18 s, and its command never returned.

**Cause.** `su`, `sudo`, `runuser` and `nsenter` stop themselves with their child, and only the child got SIGCONT.

**Fix.** Those parents get it too, also after the client is killed. A tester (a model) then showed that
[the supervisor's death](clients-of-a-frozen-container-answer.md) stops a launcher just before the mount dies too, so a pipe now sends it SIGCONT at that death.

**Rejected.** Continuing every stopped ancestor would, when a fork is killed in an outage, continue the client that it came from.

**Cost.** None. A launcher outside the mount's PID namespace, or one that the mount may not signal, still needs `kill -CONT`.

**Tests.** `test_launched_client_on_a_bind_mount_is_stopped_and_then_ends` and `test_launcher_ends_if_the_supervisor_and_then_the_mount_are_killed` in `tests/reports/test_mount_supervision.py`.

**Two faults of the first test.** Its SIGCONT handler could run on a thread of DuckDB, so it uses `sigwait`. It also resumed the mount as
soon as the clients were stopped, which is up to 1.2 s before the last confirmation expires. The supervisor then correctly continued them:
in 9 of 60 runs, 12.8 to 13.3 s after the pause, and so within the bound. When the mount was resumed after the expiry, they were killed
without a SIGCONT in 60 of 60 runs. The test now resumes it then, and also checks that they are still stopped.
