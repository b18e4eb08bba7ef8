# An idle fork prevented the recovery

**Found by** an independent tester (a model), on the mount. After a client with a `multiprocessing` worker was killed, each restart got `EIO`.

**Cause.** No recovery runs while the database has a handle, and the worker had inherited one.

**Fix.** If a WAL needs a recovery, and every process that has opened or written the database has closed it, the remaining holders are killed.
Ignoring them was rejected: such a fork has DuckDB's old state, and could answer from it or append to the next writer's WAL.

**Cost.** The worker ends, which on a local file it would not. A `cp` of the database also starts that recovery.

**Test.** `test_idle_fork_is_killed_only_for_a_recovery` in `tests/reports/test_mount_supervision.py`.
