# The limit of the WAL

## Problem

One connection of the writer stayed in `BEGIN; SELECT`, as a pooled connection without autocommit does. The next committed `UPDATE` made it
a blocker of every checkpoint, and an automatic checkpoint was postponed without limit. The WAL reached 825 MB in 135 s, readers ran out of
memory, and the writer's state stayed `ok`. An independent tester (a model) found it.

## Options

| Option | Result |
|---|---|
| Checkpoint beside the old snapshot | Rejected by reading. DuckDB's checkpoint writes the newest values, frees the old blocks, and needs the cleanup of each committed `UPDATE`, which no older snapshot may outlive. Where the WAL has only inserts and deletes, the transaction already survives checkpoints |
| Move a read transaction to a new snapshot, and fail only its reads of changed tables | Not built. It needs a record of the changed tables and catalog entries for each transaction, and one omission is a wrong answer |
| Stop commits at the limit until the blocker ends | A forgotten connection stops the ingest for good, and a program with one thread waits for itself |
| Cancel every blocker at the limit at once | Two connections that each load a large table would cancel each other |
| Check the limit after the commit, in the automatic checkpoint | One large commit, or the commits of other connections during the wait, pass it |
| **Check before each commit, wait for running blockers, and then cancel them** | Chosen |

A commit that would exceed the limit commits by a checkpoint, so the bound does not depend on a successful cancellation. If a blocker
ignores its interrupt, or an unbound index prevents checkpoints, that commit fails. Concurrent commits can each pass the check, so the WAL
can exceed the limit by one commit for each connection.

The grace period of a query is 10 s, since an unfetched result gets 5 s and then 3 s to complete into a larger buffer. That of a write
transaction is [30 s](bugs/parallel-backfill-cancels-itself.md). A commit above
`checkpoint_threshold` waits 60 s for running statements. It does not wait for ever, because the statement can be a function that waits for it.

## Which size

A reader with `memory_limit = '128MB'` followed 60 commits of 50,000 rows with a primary key, each 2.3 MiB in the WAL. One run each, at a
load average above 100 on 32 cores.

| Limit | Ascending keys | Random keys |
|---|---|---|
| None | 48 MiB of index at a WAL of 137 MiB | Fails at a WAL of 59.5 MiB, with 1.3 million keys |
| 64 MiB of WAL bytes | 21 MiB of index | Fails alike |
| 64 MiB of WAL bytes, plus 64 bytes for each index entry | 10 MiB of index | 35 MiB of index |
| No blocker | | 22 MiB of index |

The first guess was that four times the threshold in WAL bytes is enough. But a replica can evict rows and not index entries, and with
narrow rows those are eight times the WAL. So they count, which also makes a table of narrow rows checkpoint after about 900,000 keys, and no
longer after 2 million.

A low `checkpoint_threshold` does not lower the limit below 64 MiB, or a test's `'0B'` would cancel every slow transaction. `pailfs_max_wal_size`
exists because a backfill beside a fast ingest cannot finish below any fixed limit.

## How a transaction is cancelled

- A running statement gets one interrupt. An exception from `OnTaskStart`, as readers use, was rejected: a checkpoint's tasks run with the
  committing connection, and that exception would end the writer.
- An idle transaction is rolled back on the committing thread, and an empty one replaces it. DuckDB's `COMMIT` of an aborted transaction
  returns, so the extension's `COMMIT` checks for the cancellation.
- The first version used DuckDB's own rollback, which turns autocommit on until the replacement begins. In a stress test with 14 connections,
  one `commit()` returned for a cancelled transaction, since Python reads that flag without the context lock. The flag now never changes.
- The replacement is invalidated only at its first statement. Before that, DuckDB would refuse to bind a relation with an error that has no cause.

## Cost

The commit that reaches the limit waits up to 10 s for a query and 30 s for a write transaction, and new transactions of the writer wait with it. A first version ended that
pause for each cancellation. Under 14 connections with slow transactions, new ones then joined the blockers, and were cancelled when under 1 s old.
It waits not at all for a blocker that has been idle for 5 s. Below the limit, each commit reads one setting.

A second version still ended the pause for the rollback of a schema change, and so [starved commits](bugs/repeated-schema-changes-starve-commits.md).

**Tests:** `tests/extension/test_wal_limit.py`.

## The grace period counts from the first commit at the limit

At first it restarted with each commit. A client that interrupted each commit after 8 s never reached it, so a running blocker survived and 7 of 7
commits failed, in three runs. Counting from the blocker's own start had let about 800 succeed, but cancelled a parallel backfill.

It now counts from the first commit that has reached the limit since the last checkpoint, or from the blocker's start if that is later. A change of
the limit restarts it. A commit is refused only after it has itself waited 10 s, since it may be the one that has cancelled the blocker.

## The cancellation and Python's lock

The rollback of a cancelled transaction destroyed its views under the connection's context lock. A view of a registered Python object then took the
GIL, while `sqltype()` held the GIL and waited for that lock. The cancellation now keeps a copy of each new view's query, which shares the object, until
it has released the lock. Rolling back outside the lock was rejected: the client could repeat its transaction meanwhile, and conflict with the old one.
