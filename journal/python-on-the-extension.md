# The Python package on the extension

The package opened a DuckDB instance for each commit, on a FUSE mount. That exposed every reader to the
faults of WAL replay, and most of its 1,970 lines hid the cost of reopening. It now loads the extension, and
keeps its API. Times are from DuckDB 2.0.1 on a shared 32-core machine, so they compare options.

## The cost of a cursor

A `Cursor` keeps one version across transactions and reports it, so each request must call the extension
once before the user's query. Times are for a new connection, the call and the close, in a loop.

| Call | Stock stand-in | In the package |
|---|---|---|
| `SELECT pailfs_hold_snapshot(...)`, a struct | 0.64 ms | 0.79 ms |
| A scalar instead of a struct | 0.53 ms | |
| The same, parsed once | 0.42 ms | |
| `SET`, which returns nothing; the release used it for `search_path` | 0.27 ms | |
| **Bind a table function, and never execute it** | 0.08 ms | **0.22 ms** |

I expected parsing or the struct to dominate. It is the execution of any query: `SELECT 1` costs 0.4 ms.
`pailfs_bind_snapshot` therefore holds the snapshot in its bind callback, and returns the result as the name of
its column. That is unusual, but a dashboard query takes 2 to 15 ms. A pool of connections was rejected without a
measurement: temporary tables and session settings belong to one cursor.

## A hook that reads the database

`prepare_instance` ran for each snapshot, so a summary that it materialized was always current. With one
instance it would silently become stale. Such a hook now gets an instance for each version, and all others run once.

| Way to tell them apart | Problem |
|---|---|
| A new keyword | A released program does not pass it |
| Run the hook without the database, and see whether it fails | Misses a hook that lists tables or catches the error, and runs it twice |
| Classify the statements in DuckDB's query log | Misses what only binds, such as `table("t").columns`; conflicts with the hook's own logging; logs secrets |
| A proxy connection | The hook received the real type |
| **Count the extension's transactions during the hook** | Errs only toward the slow path: a view counts as a use |

The count needed two corrections. Every lookup of a built-in function reached the database first, so the hook's
search path has `system.main` before it. And `create_function` looks its name up in every catalog, so the extension
counts those lookups separately.

## Memory in a container

DuckDB takes 80% of a cgroup's limit, and the daemon took 1 GiB more. The budget is in `pailfs-duckdb` and not in
Python, because plain `ATTACH` has the same problem, and because readers share a daemon only if its arguments are
equal. It changes only a `memory_limit` that has DuckDB's default.

## What the tests found

- After `RESET search_path`, a writer created its tables in the in-memory catalog, and lost them without an error.
  The volume is now each connection's default database as well.
- Ctrl-C did not end a blocked scan. Python cancels the query without setting its interrupt flag, and then waits for
  the threads that read for it. Those now observe a SIGINT that arrives after the main thread started their query.
- A forked child of a reader of a named snapshot started its own daemon, and so resolved the name again. It now
  joins its parent's through a random `sharing_key`.
- DuckDB refuses to close a connection during a call, so `Reader.close()` raised and kept the instance. It now
  interrupts each connection until it can close it.
- After a daemon was killed, the retry of `execute` could get the same snapshot, whose blocks the new daemon lacked.
  The retry now polls first.
- A fenced writer's daemon exited at once, and with it the status that names the takeover.
- `find_mount_processes` failed at random with `ProcessLookupError`. `Path.glob` calls `stat` on each
  `/proc/PID`, and ignores `ENOENT` but not the `ESRCH` of an exiting process.

## Credentials

A reader can open an instance long after `open_reader`, so it passes the environment of that call to `ATTACH`.
DuckDB quotes a failed statement in its error, so the options are session variables, and the statement has only
`getvariable` calls.

## The hook now precedes the ATTACH

An instance for each version needed a second follower in Python, with its own thread, freshness bound and counters in the extension.
It is deleted. The hook runs before the `ATTACH`, so it cannot create anything that becomes stale, and one that names a table fails.

I assumed that a table macro could still name the database's tables. It cannot: DuckDB binds it at its creation.
The new test also found that `close()` relied on garbage collection. It dropped the last strong reference to the instance before it
listed the weak ones, so a hook that kept its connection kept the daemon and all threads.

## The cost of `execute`, again

Medians of 600 interleaved small queries, at a load average of about 80:

| Request | ms | Ratio |
|---|---|---|
| Plain `ATTACH`, on one connection or a new one | 1.05, 1.00 | 1 |
| A new connection, and binding `pailfs_bind_snapshot` from text, or through `table_function` | 1.50, 1.51 | 1.44 |
| The same from a statement that is parsed once | 1.31 | 1.25 |
| `reader.execute` with that statement | 1.51 | 1.44 |

It was 1.62 with the text. The rest is Python: the finalizer of each connection, and the frame for replacement scans.
