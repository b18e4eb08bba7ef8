# DuckDB 1.x lost commits on a writer mount

**Found by** independent testers (models), on the mount.

| How it showed | Cause |
|---|---|
| Beside an uncommitted `RENAME TO`, or after a failed one, 1.5's inserts and deletes reached another table in every replay | It logs them under the new name |
| 1.4's commits through a symbolic link stayed on the local disk | It keeps the WAL beside the link |
| A recovery rounded a cast differently | The WAL has the cast and not its values |
| 1.5 aborted after a refused commit, and 1.4 reused live blocks | Their rollback of a failed WAL write is incomplete |
| 1.4's index on `date_trunc` prevented the recovery, and 1.5's on `GEOMETRY` missed rows after it | 2.0.1 computes other keys |

**Narrower attempts.** The mount verified each commit that names an unknown table, compared new indexes with their rows and casts
with their types, and killed an old client after a refusal. A tester found a way around each. The first row has none: its bytes equal
those of a correct commit to the other table, and a `DELETE` does not even show column types. Admitting only commits by checkpoint was
rejected untried, because each refusal of the others can abort or corrupt the client, and the link's WAL is never seen.

**Fix.** `release_guard.rs` refuses DuckDB 1.x as a writer, at the open. A new database's header names the release that creates it. For an
existing one, `strace` shows that 1.4.5 and 1.5.6 call `access`, `stat` and `open` in a row, and then read four bytes at offset 8.
2.0.0 and 2.0.1 never call `access`, and their `realpath` separates a program's own call from the open. The size of the first
read was no criterion, since `TYPE duckdb` omits that read in every release. Releases before 1.4 were not run.

**Cost.** A 1.x writer must move to DuckDB 2.0, which keeps the storage format for 1.x readers, or use `--accept-duckdb-faults`.
What 1.x has already written is replayed as before. Each `access` call is now a request; not measured.

**Tests.** `test_duckdb_1_cannot_write` and `test_duckdb_2_is_not_refused_after_an_access_call_of_its_program` in `tests/reports/test_mount_releases.py`.
