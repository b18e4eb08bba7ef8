# The reader: replicas behind a proxy catalog

## Problem

A reader reopened its database for every commit. At 160,000 row groups that cost 2.9 s of CPU, each open ran DuckDB's
[replay faults](duckdb-faults/) again, and only the Python package advanced at all.

## Decision

Two or more read-only attachments of one checkpoint, in the host's own DuckDB instance. One serves transactions while
a thread replays the next commits on another. A proxy catalog picks one when a transaction starts.

| Alternative | Why not |
|---|---|
| Replay on the replica that queries use | A replay is several transactions, and a failure leaves some applied. Readers would also need DuckDB's version chains to be right for read-only attachments |
| Replicas in a private DuckDB instance | It would isolate the host from a fatal error. But the host's queries would pin blocks of another buffer manager, with a second `memory_limit`, and indexes on the host's own functions could not be bound |
| Replicas registered with the database manager | They would appear in `SHOW DATABASES` and in every ORM's reflection. They are created directly, and a transaction sees only its own, under the proxy's name and oid |

## Which commits to replay

DuckDB replays whatever it is given, with no sequence numbers. Three cases break "the bytes after the last offset":

1. A failed commit truncates the WAL, and the next one reuses the offsets.
2. During a checkpoint, commits go to `.wal.checkpoint`, which is renamed afterwards.
3. After a restore, two checkpoints can have equal headers and different blocks.

A position therefore has a digest of each file's replayed prefix, which the daemon computes from chunk hashes, and the
identity of its checkpoint includes the writer's id. A takeover costs one open for that.

Not detected: a `cp` through a writer's mount of a sibling of the same checkpoint, with the same header, over the database.

## Fatal errors

A failed replay can invalidate the whole instance, and with it the user's other databases. The extension sets
`disable_database_invalidation` for the length of a replay, and clears the flag afterwards if its message has the replay's
cause. That compares text, since DuckDB records nothing else. A fatal error of the user's own during a replay takes
effect when the replay ends.

## Holds and pins

Python's `cursor()` promises one snapshot across statements, and programs keep cursors open for hours. If each kept a replica,
memory would grow with their number. A hold retains only the daemon's snapshot. From four replicas on, the least recently used
held one is advanced for other use, and the hold's next transaction waits for an open. Only a running transaction pins a replica.

A result after `fetchone()` is such a transaction. Four idle connections of a pool took all replicas of a large database, and
every request failed. The background thread now unpins queries that have computed all of their rows, as the writer does.
That fixed only one-row results: a fetch keeps a partly run task that no thread continues. The thread hands that task to the
scheduler, and unpins the query in a later round. With `threads=1` there is no one to run it.

## What the mount cannot promise

A writer on a mount can leave an `ALTER TABLE` with a volatile expression in the WAL. No replay gives the writer's values, so a
replica refuses that version and names the remedy, rather than answer with values of its own. It does so for volatile
functions, macros and time zones. An expression that depends on another setting, such as `integer_division`, is not detected: refusing
every function would stop readers after each ordinary `ALTER TYPE`.
