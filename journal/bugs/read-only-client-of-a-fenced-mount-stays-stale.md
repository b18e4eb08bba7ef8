# A read-only client of a fenced writer mount stayed at its old version

**Found by** an independent tester (a model). After a takeover, each `ATTACH OR REPLACE ... (READ_ONLY)` succeeded and returned the old rows, without a time limit.

**Cause.** DuckDB keeps a database whose resolved path is unchanged, so it sent no read that could fail. The mount kills only writing clients.

**Fix.** While a file is open read-only, a writer mount checks its epoch for `latest` as it does for a read. If that fails, the link points to `unavailable`, so the path
changes and the open fails with `EIO`. Failing the link itself would not do: DuckDB then keeps the unresolved path.

`strace` showed that DuckDB 1.4 makes no system call for the second `ATTACH` of a path. A writer mount therefore now refuses its read-only open through an unresolved
link, [as a reader mount does](duckdb-1-4-reader-never-advances.md). Killing read-only clients was rejected, since their snapshot stays valid.

**Cost.** With a file open read-only, paths through `latest` wait in an outage of over 15 s, as reads do. DuckDB 1.4 needs `realpath` on a writer mount too.
A client that resolves `latest` only once, and attaches that path again, keeps its version, as it does with a reader's snapshot.

**Test.** `test_read_only_attach_fails_once_its_writer_mount_is_fenced` in `tests/reports/test_mount_releases.py`.
