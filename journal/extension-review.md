# Review of the extension

One review, by a model that had not written the code. It read `pailfs-client`, `pailfs-socket`, the
reader, writer and WAL modules of `pailfs-duckdb`, and most of `extension/` at `5c7175b`, and the
Python package at `5a682f8`. `column_usage.cpp` and the static build were not reviewed. Each suspicion
was compared with DuckDB 2.0.1's source, and then run against the emulator where that took minutes.

## Bugs

"Ran" means reproduced on running processes. "Read" means found in the source only.

| # | Input | Result | Cause | Evidence |
|---|---|---|---|---|
| 1 | `ALTER TABLE t ALTER c TYPE mood USING c::mood`, for an ENUM. Or an `ALTER` of another column, in a table whose `CHECK` or generated column casts to such a type | No reader and no new writer can open the volume | The statement was rated safe to replay. A replay binds those expressions again, with a search path that lacks the database | Ran |
| 2 | With another `TimeZone` on the writer: `ALTER c TYPE DATE` on a `VARIANT`, or `USING x.a` for a `TIMESTAMPTZ` field with the name of a column | Readers and the next writer have other values | The rating goes by names and declared types | Ran |
| 3 | A commit above `checkpoint_threshold` fails on a duplicate key. Then any commit is reverted | The host process crashes | In `NO_WAL_WRITES` mode DuckDB adds the estimate to its WAL size, also on failure. The revert then "truncates" a 4 KiB buffer to 78 MiB | Ran, 3 of 3 |
| 4 | Three threads run `ATTACH IF NOT EXISTS '...?writer=true' AS db` | The attached writer is fenced by its siblings | The name is checked only against finished attachments | Ran, 3 of 4 |
| 5 | `ATTACH` of an encrypted volume as the writer, with its key and without httpfs | It fails, and has fenced the running writer | The trial open is read-only, which DuckDB's read-only crypto module allows | Ran |
| 6 | Four connections are idle after `fetchone()`, at four versions, with the lowest replica limit | Every request of the reader fails | An unfinished result keeps its transaction, and so its replica | Ran, in SQL and Python |
| 7 | `COPY ... TO 'pailfs-file://databases/1'`, with `enable_external_access=false` | The database file is overwritten in the bucket | The internal paths are allowed and predictable | Ran |
| 8 | A query on the writer during another connection's commit by checkpoint | It sees rows that are not saved yet | The pause ends before the checkpoint | Ran |
| 9 | `interrupt()` during a bulk `INSERT` on a link of 300 kB/s | The writer fails permanently, before any commit | An interrupted write ends the session | Ran |
| 10 | `close()` of an instance with a reader, while an advance waits for the store | A local database of that instance stays locked | The background thread retains the instance | Ran |
| 11 | A `prepare_instance` hook that only registers a Python function | A new instance for each commit | The function's catalog lookup counted as a use of the database | Ran |
| 12 | `DETACH` while a replay refers to the proxy catalog | Use after free | The proxy's destructor then runs inside the replay, and closes its replica | Read; no crash in 37 detaches |
| 13 | `?environment=PAILFS_BINARY=...` in a path | Runs any program | The option is also a query parameter | Read |
| 14 | A mount's writer adds a column whose default is a macro around `uuid()` | Each replica has other values | A reader refuses only changes that are certain to differ | Read |
| 15 | A weak secret key | Other local users can guess it offline | The socket's public name is an unsalted hash of the environment | Read |

Bugs 1, 2 and 14 have one cause: the rating tries to predict DuckDB's binder from a parsed expression.
A wrong "safe" costs the volume, and a wrong "unsafe" costs one checkpoint. Bugs 3 and 8 both come from
replacing DuckDB's automatic checkpoint: the success path was right, and the failure path was not.

Reading found no counterexample in the pinning of replicas, the WAL's prefix digests, the freshness
arithmetic, or the rule that a failed change ends a writer's session.

## After the fixes

At `4ad6d7c`, the reproductions of bugs 1, 2, 3, 4, 5 and 8 pass. That commit also changes the causes of
7, 12 and 13, and `129980a` that of 11; those were not run again. What remained there:

- Bug 6 is fixed for results of one row. After `fetchone()` on 100,000 rows, only some idle connections
  release their replica, and five of them exhausted a limit of 4. The cause was not traced.
- In bug 4, the other threads fence no one, but fail with "already exists" despite `IF NOT EXISTS`.
- Bug 10 still reproduced. Bugs 9, 14 and 15 were not checked again.

## Suspicions that were wrong

- `BLOCK_SIZE`, `STORAGE_VERSION`, `ROW_GROUP_SIZE`, `COMPRESS`, an unknown option and a reserved name
  all fail without fencing. So did nine invalid arguments of `open_writer`.
- `duckdb_databases()` and `PRAGMA database_list` show no credentials, and the former no encryption key.
- Nine ways to set or reset `search_path` never made a Python writer create a table in `memory`.
- `fsync_mode='NONE'`, `auto_checkpoint_skip_wal_threshold=0` and `debug_skip_checkpoint_on_commit` lose
  no commit, also through `duckdb_connection`. They are accepted, where the Python writer on a mount refused the first two.
- After an outage and a 20 s pause of its daemon, a Python reader waited, and returned the new row.

## Changed tests

Every test that was changed or deleted between `69b2e59` and `4ad6d7c` was compared with its old version. Most changes
follow from the idle publish, the lease rules, the cache's bounds, or the deletion of the reopen heuristics
and of the checkpoint guard, whose cases of lost index entries are now in `test_mount_recovery.py`.
These had lost coverage:

| Test | Loss | Now |
|---|---|---|
| `test_file_syncs.py` | The case of a SIGKILL with closed, unsynced files was dropped, since it raced with the idle publish | Restored, with that publish blocked |
| `test_setting_that_skips_the_sync_or_the_wal_...` | It inserted one row, so its skip-WAL case could not fail | It also crosses `checkpoint_threshold` |
| `test_directories_are_private` | The mountpoint's modes went with the mount, and nothing checked the socket | Another user gets no reply from either daemon |
| `test_prepare_instance_applies_to_each_snapshot` | A macro had replaced its Python function, which hid bug 11 | The function is back |

## Outcome

Bugs 1 to 8, 11 to 13 and 15 are fixed. Of 14, macros and time zones are refused, and other settings are not detected. Bug 9
loses nothing, and stays: an abandoned request leaves the file's state unknown. Bug 10 stays, and `DETACH` avoids it. Both are in
[the manual](../docs/sql.md). Bugs 7 and 12 have no test.
The remainders of bugs 4 and 6 were fixed in 2fc95c9 and 43785fd.
