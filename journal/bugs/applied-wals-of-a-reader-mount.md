# A reader mount's applied WALs took unbounded memory, and needed uncached blocks

**Found by** an independent tester (a model). Both are regressions of [the fix for DuckDB 1.x readers](duckdb-1-reader-ignores-commits.md), and affect storage versions before `v2.0.0`.

**Symptom.** With clients on many versions, the mount exceeded its memory bound: seven clients took 225 MiB in memfds, with `--memory-limit=16MiB`.
In an outage, an `ATTACH` blocked after an `UPDATE`, although its query needed only cached blocks.

**Cause.** The mount checkpoints each version's WAL into an `Overlay`, which keeps up to 64 MiB in memory, with no limit on the sum. That checkpoint rewrites the row
group's whole column, whose other blocks need not be cached.

**Fix of the memory.** The 64 MiB are now one budget for all overlays of the process. A file whose write exceeds it moves to the cache's disk.

**Fix of the wait.** Once the store has an outage, the mount abandons a recovery that only DuckDB 1.x needs, and shows the stored files, which DuckDB 2.0 replays itself.
It does not if any client since its start has read the magic bytes as 1.x does. A snapshot's files never change, so such a client would be refused that version even after the outage.

**Not chosen.** Deciding for each client needs two inodes for one path. Applying each WAL as soon as it arrives costs a checkpoint for each version, and still loses the race with the outage.

**Cost.** The mount's first 1.x client is refused a version that was opened in an outage, until the next commit. Overlays stay in memory if the disk is unusable.

**What remains.** On a mount that has had a 1.x client, or an `ATTACH` with `TYPE duckdb`, the wait is as before. The test's 1.5 case shows it.

**Tests.** `tests/reports/test_mount_applied_wals.py`. It blocks the recovery's interpreter, because read-ahead decides which blocks are cached.
