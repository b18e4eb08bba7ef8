# An `ATTACH` during the start of a writer mount deleted the WAL

**Found by** an independent tester (a model), on the mount. A client that retried its `ATTACH` while the mount started removed every commit since the last
checkpoint.

**Cause.** DuckDB finds no database in the empty mountpoint, and then unlinks the WAL before it creates one. If `mount(2)` falls between the two, the unlink
reaches the volume. The mount refused only the new header that follows.

**Fix.** In its first 5 minutes, a default mount refuses the unlink of a closed database's WAL, if the caller's process is older than the mount and its thread
has neither listed the directory nor looked up another file in it. The `ATTACH` fails, and the next one finds the database.

**Rejected.** Refusing each such unlink, or recovering the WAL before it, would break a restore that removes the WAL on purpose. `rm` makes the same
requests as DuckDB, but is a new process.

**Cost.** A program that starts a mount and first removes a WAL must repeat that call. There is no protection from a client outside the mount's PID namespace,
which cannot write anyway, from one that is paused between those calls for 5 minutes, or with `--accept-duckdb-faults`.

**Tests.** `test_creation_that_precedes_the_mount_keeps_the_wal` and `test_wal_can_be_removed_from_a_new_mount` in `tests/reports/test_mount_clients.py`.
