# Processes that took turns on a writer mount lost commits

**Found by** an independent tester (a model), on the mount. Three DuckDB 2.0.1 processes each connected, inserted a row and closed.
With no fault, 3 to 5% of the returned commits were lost.

**Cause.** DuckDB 2.0 reads the header through a read-only descriptor, and reuses it after it has opened and locked another. If a
checkpoint lies between the two, it loads the older state and checkpoints over the newer one. A local file has that race too. The
mount widened it: the second open waited up to 1 s for the other client's close, which is when that client checkpoints.

**Fix.** `header_guard.rs` keeps the header that each thread has read, and gives it to that thread's next handle. The first read of a
block, and the lookup of the WAL, fail with `EBUSY` unless it is still current. The second open no longer waits. Two relatives
had the same shape:

- DuckDB decides before the lock that it creates the database. A handle that knows no header can therefore not replace one.
- A WAL that another process wrote between the open and the lock was replayed without the recovery. Its open is now refused.

**Rejected.** A check at the second open misses a checkpoint between that open and the lock. Taking the locks over from the kernel would
give DuckDB's own lock error, but needs a table of POSIX locks. Neither was built.

**Cost.** An open that loses the race fails with an `IOException`, as one that finds the lock held does. Each open copies the header
once more; that was not measured. Clients outside the mount's PID namespace share one thread id, so for them the check is incomplete;
a default mount lets them only read.

**Tests.** The first four of `tests/reports/test_mount_sharing.py`.
