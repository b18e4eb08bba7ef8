# Faults on the extension

A model that had not written the extension listed its promises ([the table](../tests/README.md#the-extension)),
and tested each on running processes. Most held at once: killed daemons, read errors and lack of memory in a
replay, exit and fork during one, the formats, the replica limit and prepared statements. Six did not.

## A failed transaction of the host could commit

A replay set `disable_database_invalidation`, so that its own failure would not invalidate the instance. DuckDB uses
the same `ValidChecker` class, and so the same setting, for transactions and for attached databases. While any reader
advanced, `BEGIN`, an `INSERT`, a constraint violation and `COMMIT` on another database of the instance **committed**.

| Option | Why not |
|---|---|
| No masking, and withdraw the invalidation afterwards | Concurrent queries fail in between, and their fatal errors invalidate the instance again |
| Check the transaction's flag in a hook | The commit hook runs after the commit |
| Mask only during the replica's commits | They are most of a replay |
| **Point only the instance's checker at another instance's settings** | Chosen. It overwrites a reference member, which the pinned release and a `static_assert` make tolerable |

## A replay hid the host's own invalidation

A failed commit of another database invalidates the instance, so that no checkpoint saves its half-changed table.
That took effect only after the replay, which an outage can block for minutes. A failed statement now ends the masking
if the invalidation quotes its error. The replay's own cause is now matched in full, not by its last 24 characters.

## One failed read broke a table until the next checkpoint

DuckDB loads row groups lazily from one stream, and an error leaves it in the middle of one. Every later query failed
with `field id mismatch` ([reproduction](duckdb-faults/failed_read_corrupts_row_group_load.py); 3,000 queries gave
errors and no wrong answer). Reopening for each commit used to hide that. A replica or a writer lives much longer.

Two attempts to reproduce it failed: an open prefetches all metadata, and with all of it evicted the first read fails
between two row groups. It needs the first block in the buffer pool, and a later one not.

Discarding a replica after any read error would start an open during an outage, and cannot help a writer. Loading all
row groups at the open costs 1 s and 255 MiB for each 160,000, also for unused tables. The stream is instead
wrapped, and returns to the row group's start after an error.

## Ctrl-C did not work in plain SQL from Python

It needed the option `interrupt_on_sigint`, and any later `signal.signal`, as in each cell of a notebook, removed the
observer. Observing every handler would cancel the commit of a server that shuts down gracefully, and two chaining
handlers can call each other forever. The observer now wraps only the interpreter's own C handler, is installed again at
the start of a query (one `sigaction` call on the main thread), and asks Python whether the default handler is set.
A library that installs its own C handler before the first query, as a JVM does, is left alone, and disables this.

An interrupted commit raised DuckDB's error, and then `KeyboardInterrupt` inside the program's `except` block. The
pending signal is now cleared for that error, as DuckDB does for its own. After a read it stays pending, so
that a retry loop cannot swallow it.

## `exit` on another thread crashed

A JVM exits that way. The exit handler that stops the readers then runs after the destructors of statics that were
constructed later. With a commit every 0.1 s, the static build crashed in 15 of 60 such exits. The library now registers
no destructor of a static: 0 of 52. The headers-only build uses the host's statics, and crashed in 2 of 58. It now
registers the handler again after an attachment's first open: 0 of 124. That cannot cover a static that is constructed later.

A forked child that ends with `sys.exit` can crash too, but so does stock DuckDB's (3 of 3).

## `pailfs_status` did not restart a killed daemon

Found by reading. It now reconnects as a request does.
