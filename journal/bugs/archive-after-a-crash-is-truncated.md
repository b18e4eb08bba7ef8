# An archive of a writer mount was truncated after a client's crash

**Found by** an independent tester (a model), on the mount. Python's `tarfile` succeeded, with a truncated database and an empty WAL.

**Cause.** It copies as many bytes as `lstat` has reported. Its `open` then started the recovery, which enlarged the database.

**Fix.** Listing the writer's directory recovers each closed database first.

**Cost.** The first `ls` after a crash waits for the recovery. That caused [three regressions](recovery-in-a-listing-blocks-writers-and-restores.md).

**Second fix.** A program that archived the files by name made no listing, and a listing does not wait in an outage. A `stat` now recovers the database too, and waits
for that. The lookup of such a database caches no attributes, so a `stat` sends its own request, while `open`, `unlink` and `rename` do not.

**Cost.** After a crash, the first `stat` waits for the recovery, also in `rm`, `mv` and `ls -l`, and also in an outage. It cannot fail instead, because DuckDB takes a failed
`stat` for a missing database, and unlinks the WAL.

**Third fix.** A tester (a model) found that one unrecoverable database disabled both for the whole volume, because they read the status's one `recovery` error. The mount
now records the revisions that each failed recovery has left, and skips only those files.

**Fourth fix.** Neither call recovers a database that an idle fork has open, because `ls` must kill no process. The open after such a `stat` now does not either, so the
archive has the database and its WAL as they are, and the fork survives (`size_reports.rs`). DuckDB's open must still recover. Under `strace`, 2.0.0 and 2.0.1 call `realpath`
three or four times before it, so an open is an archiver's if its thread has looked the file up only once since its `stat`, and has not called `access`, as DuckDB 1.x does.

**Cost.** Beside an idle fork, `cp` of the database alone lacks the WAL's commits, as it does beside a running client. So does a copy of both if the fork exits between them.

**Still open.** An archiver outside the PID namespace, or one that resolves the path between its `stat` and its open. Also files that a restore has changed, and a failed
recovery, which neither call repeats. The fourth fix was not extended to those: no handle blocks their recovery, so the open of the WAL would empty it after the old database
has been copied. Refusing the open that follows such a `stat` would also refuse `os.path.exists` before `duckdb.connect`, and `cp`. `pailfs export` is unaffected.

**Tests.** `test_archive_after_a_crash_has_every_commit`, `test_archive_without_a_listing_has_every_commit` and `test_size_in_an_outage_is_that_of_the_later_open` in
`tests/reports/test_mount_clients.py`; `test_archive_beside_an_idle_fork_has_every_commit` and `test_attach_after_a_stat_recovers_the_database_of_an_idle_fork` there too;
`test_stat_skips_only_the_database_whose_recovery_has_failed` in `tests/reports/test_mount_recovery.py`.

`test_size_after_a_failed_recovery_is_that_of_the_next_open` is the expected failure.
