# The recovery in a listing blocked writers, and broke restores

**Found by** an independent tester (a model), on the mount, in [that fix](archive-after-a-crash-is-truncated.md). A developer reported the third.

| How it showed | Cause | Fix |
|---|---|---|
| After Ctrl-C of `ls`, each open for writing failed, and the unmount was busy | The killed caller's task was aborted in the middle of the recovery, which kept its handle | The recovery has its own task |
| `ls` between two steps of a restore with `cp` lost the backup's commits, or applied a WAL that was to be removed | It recovered a pair of files that the user had not finished | A listing skips a database whose files were changed since a client last wrote its WAL |
| `ls` after a crash blocked during an outage of the store | The recovery's checkpoint waits for the store | The wait ends when the writer's confirmation expires |

**Rejected.** Undoing that fix would silently truncate each such archive again.

**Cost.** An archive is still truncated if it starts after a restore with a WAL and before the first open. The mount forgets an
unfinished restore when it ends, so a listing on the next mount recovers that pair.

**Tests.** `test_killed_listing_does_not_cancel_its_recovery` in `tests/reports/test_mount_recovery.py`; `test_listing_during_a_restore_keeps_the_wal` and
`test_listing_after_a_crash_returns_during_an_outage` in `tests/reports/test_mount_clients.py`.
