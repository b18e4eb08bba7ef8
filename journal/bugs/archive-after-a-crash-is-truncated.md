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

**Still open.** Neither call recovers a database that an idle fork has open, because `ls` must kill no process, or files that a restore has changed. Neither repeats a failed
recovery. Refusing the open that follows such a `stat` would also refuse `os.path.exists` before `duckdb.connect`, and `cp`. `pailfs export` is unaffected.

**Tests.** `test_archive_after_a_crash_has_every_commit`, `test_archive_without_a_listing_has_every_commit` and `test_size_in_an_outage_is_that_of_the_later_open` in
`tests/reports/test_mount_clients.py`; `test_listed_size_of_a_database_with_an_idle_fork_is_that_of_its_open` in `tests/known_issues/test_mount_recovery.py`;
`test_stat_skips_only_the_database_whose_recovery_has_failed` in `tests/reports/test_mount_recovery.py`.
