# A writer answers only with a confirmed epoch, and only a decision takes a volume over

## Problem

Fencing protected the bucket, and not the old writer's readers. On `2460cd4`:

| Input | Result |
|---|---|
| A writer is cut off, or its daemon is paused, and another takes over | Old rows until the end of the test, 30 s later |
| The whole process resumes 20 s after a takeover | About 400 old answers, until the next poll |
| A fenced service's pool reconnects | It fences the new service |
| A second alias of a writer's URL | It fences the first |
| The old writer logs a `DROP TABLE` that must be reordered, just before the fence | The new writer fails, and the old one is fenced |

## Reads

A manifest PUT or poll confirms the epoch for 14 s from when it was sent. The client keeps that deadline on
`CLOCK_BOOTTIME`, and a thread renews it each second. The last old answer now began 13.8 s after the takeover, both cut
off and paused, and the resumed process gave none.

| Choice | Rejected alternative | Why |
|---|---|---|
| A statement without a confirmation waits | It fails at once | An `INSERT` reads too, so an outage of 15 s would end an ingest that a commit's five minutes are meant to carry |
| The check is in `GetCatalogVersion` and `ScanSchemas` | In `StartTransaction` | That misses later statements of a transaction. It would also block `pailfs_status`, whose name is looked up in the writer's catalog, in the outage that it should describe |
| A thread renews the deadline | The statement that finds it expired asks the daemon | Every statement after 14 idle seconds would wait for the socket |
| The extension's block reads are not checked | One check in `read_at` for both front ends | A running query has a valid snapshot, and a checkpoint gains nothing from a second wait |

Table functions that take a table's name as text, such as `pragma_table_info`, call neither hook. So every lookup that finds
an entry confirms too, as do the size and metadata functions, and a prepared statement that has found an entry without
registering its database is bound again at each execution. A hook on the schema's lookup would also block `pailfs_status`.
On a mount, only reads that miss DuckDB's buffer pool can be refused.

## Takeovers

The first design remembered that a writer had reported `writer fenced`. That misses the usual failover: the old process
is cut off, fails with a timeout, and never learns of the takeover. Remembering every writer for good would refuse a
notebook that shares a volume with a nightly job. So the process remembers its last writer's id until that writer closes
as the owner, and an attach without `takeover=true` replaces only that id.

A second attachment of a working writer is refused only within one DuckDB instance. The first version refused it anywhere in
the process, and the second made an exception for another access key. Both broke programs that open their next writer in a
new instance, which the released manual says fences.

The record of the last writer lives in the extension's library, so two copies of that file in one process, one installed and
one loaded by path, do not share it. DuckDB loads each copy with `RTLD_LOCAL`, so sharing would need an exported
`STB_GNU_UNIQUE` symbol and an ABI that stays stable between releases. A pool reconnects with the same arguments, and so
reaches the same copy. An attach through the other copy fences, as one from another process does.

The order of the WAL and the database's name were taken from the snapshot of the trial open. They now come from the files
after the fence, at the cost of a second scan of the cached WAL.
