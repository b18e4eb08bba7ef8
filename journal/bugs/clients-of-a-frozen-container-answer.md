# A client answered while the mount's whole container was frozen

**Found by** an independent tester (a model), on the mount. With the mount and its [supervisor](clients-outlive-a-paused-mount.md) stopped, a client answered after a takeover.

**Cause.** No process was left to send SIGSTOP.

**Fix.** The kernel sends it. The supervisor keeps a POSIX timer that kills it when the confirmation expires, as SIGKILL also ends a stopped process. It is the only
reader of a pipe, whose write ends have `O_ASYNC` with SIGSTOP for each client. The mount later starts another supervisor, and continues or kills the clients.

**Rejected.** The same timer in the mount would turn each pause into a crash.

**Cost.** A killed supervisor stops the clients for up to 100 ms. Each client takes one more descriptor.

**Still open.** An idle fork has no such pipe, because the mount is not told of it. The test uses SIGSTOP; no cgroup freezer was tried, and that of cgroup v1 defers SIGKILL.

**Failed attempt.** [`track-idle-forks.patch`](../patches/track-idle-forks.patch) lists `/proc` once a second, and gives each fork the pipes of a client. A fork that preceded
the freeze was then stopped, and killed after a takeover. One that started during the freeze still ran after the takeover: no process of the mount runs then, so no search is complete.
And without a takeover, the valid fork had exited after the thaw in 3 of 53 runs. All three were concurrent, in a detached background job, and the two logs that were read show no
kill. 32 further runs did not repeat it, and its cause is unknown, so the patch is not applied.

**Test.** `test_client_is_stopped_while_the_supervisor_is_frozen_too` in `tests/reports/test_mount_supervision.py`.
