# An archive of a writer mount was truncated after a client's crash

**Found by** an independent tester (a model), on the mount. Python's `tarfile` succeeded, with a truncated database and an empty WAL.

**Cause.** It copies as many bytes as `lstat` has reported. Its `open` then started the recovery, which enlarged the database.

**Fix.** Listing the writer's directory recovers each closed database first.

**Cost.** The first `ls` after a crash waits for the recovery. That caused [three regressions](recovery-in-a-listing-blocks-writers-and-restores.md).

**Still open.** A program that archives the files by name, without a listing. A recovery at each lookup would cover it, but would also run inside `rm` and
`mv`; not built. A listing also skips a database that an idle fork has open, because `ls` must kill no process, and files that a restore has changed.
It does not wait in an outage, or repeat a failed recovery. `pailfs export` is unaffected.

**Tests.** `test_archive_after_a_crash_has_every_commit` in `tests/reports/test_mount_clients.py`;
`test_size_of_a_crashed_database_is_that_of_its_open` and `test_listed_size_of_a_database_with_an_idle_fork_is_that_of_its_open` in `tests/known_issues/test_mount_recovery.py`.
