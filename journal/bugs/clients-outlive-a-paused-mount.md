# Clients outlived a paused or dead mount

**Found by** independent testers (models), on the mount. A paused mount's client answered after a takeover. A client reported a
lost commit after `umount -f` of a paused mount, and so did a fork that had made no request when its mount died.

**Cause.** Only the mount's own threads stopped or killed clients, and it is not told of a fork.

**Fix.** A writer mount starts `supervisor.rs` with its first client, and sends it a heartbeat every 100 ms. That process stops the
clients when the last confirmation of the epoch expires, and kills them when the pipe closes or the FUSE device reports an abort. It finds
forks in `/proc`. It holds the device, so a dead mount's calls wait until that search has ended.

**Failed attempt.** The first version also searched `/proc` after an abort, and the client's `UPDATE` returned first. The heartbeat now
names the known clients.

**Cost.** One more process. Idle forks, such as the workers of `multiprocessing`, are stopped and killed with their parent. A command
waits 5 s instead of 1 s to tell a paused mount from a dead one. Speed was not measured.

**Limits.** The kernel fails calls at an abort, so in the first 15 s of a pause the signal still races with the client, as on a running
mount. No kernel event of an abort can send the signal: `O_ASYNC` on the device also fires at every request. A signal that kills both processes leaves the
earlier behaviour, and [a timer](clients-of-a-frozen-container-answer.md) covers one that freezes them.

**Failed attempt: the abort's own signal.** `O_ASYNC` was set on the FUSE device of a running mount, with the client as its owner. The client made 20 commits, and then
those of `test_commit_after_a_forced_unmount_is_not_reported` in `tests/known_issues/test_mount_clients.py`, with its `INSERT` in a loop (Linux 7.3, DuckDB 2.0.1).

| Signal of the device | Mount and supervisor | Observed |
|---|---|---|
| None | Frozen | The client reports the unsaved `UPDATE` |
| None | Running | The client is killed before it reports anything, in 3 runs of 3 |
| SIGKILL | Running | The valid client is killed during its 20 commits, with no abort |
| SIGSTOP, and its parent continues it | Frozen | The client stays stopped, and reports nothing. But it was stopped 60 times in the 20 valid commits |

So the signal closes the race only by stopping the client at every request of any process, and a shell would make it a background job at the first one. It cannot be enabled
only for a freeze, because nothing runs then. Not built: a second file system on top of the mountpoint would take the `umount -f`, but it needs root, and changes every path.

**Tests.** `tests/reports/test_mount_supervision.py`.
