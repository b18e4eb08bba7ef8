# Schema changes and constraint checks beside commits

## The problem

The differential test found a reader with 2,501 rows beside a writer with 2,500. A commit had failed against an `ADD COLUMN`.

A commit appends its rows to the table, writes the WAL, checks for a concurrent `ALTER`, and syncs. An `ALTER` between the first and
the third step copies the row group with the row. DuckDB notices the revert by a flag of the old table, which a second, failing `ALTER`
sets back. 900 attempts with one `ALTER` never failed. A paused daemon and two `ALTER`s corrupt the table at once.

The sync makes that window a round trip long, and reading the code for other users of it found more:

| Fault | Seen |
|---|---|
| `ALTER ... TYPE` during the sync of an `UPDATE` converts the old value | With a paused store |
| [`CREATE INDEX` lacks the rows committed during its build](duckdb-faults/new_index_misses_concurrent_rows.py) | 179 of 192 rows, on stock DuckDB |
| An `UPDATE` that was bound before a `CREATE INDEX` leaves the index stale | With a function that blocks |
| A duplicate-key error names a key whose commit is then lost | With a paused store |

A wrong guess, for the second time: that `INSERT OR IGNORE` skips such a key. DuckDB binds it as a `MERGE`, which joins with the snapshot,
so all five forms that were tried raise the constraint error. A transaction without changes therefore needs no wait; the error does.

## The rule

An `ALTER` or `CREATE INDEX` holds the exclusive commit permit for its statement. Row commits already took the shared one.

| Option | Outcome |
|---|---|
| Take the permit in the `ALTER` operator | An index's scan counts its rows in an earlier pipeline |
| Take it at bind time | A statement that is only prepared would keep it |
| **Take it when the pipelines are built, and drop it at the statement's end** | Chosen |
| A lock for each table | Built later, for `CREATE INDEX` only: see below |

The permit cannot order an `UPDATE`'s binding, so a commit also fails if it has updated an indexed column in place.

## An index build admits the commits of other tables

A `CREATE INDEX` takes the exclusive permit, so every earlier commit is saved, and prepares its table. It then turns that permit into one
that admits row commits. A commit that has changed that table, which it checks under the permit, gives the permit back and waits for the
build's end. Schema changes, their rollbacks and checkpoints wait too, and row commits pass them.

- The WAL now grows during a build, which blocks checkpoints. At the WAL's limit the build would be cancelled after 30 s, so a long one could
  never finish beside an ingest. A commit at the limit therefore waits for the build, as every commit did before.
- An `ALTER` keeps the whole permit. It commits by a checkpoint, which needs every other write transaction to have ended, and it pauses new ones
  so that they do not fail against it. Admitting commits during its rewrite would need that pause for each table, but a transaction names no
  table when it starts.

## A migration beside a long query

An `ALTER` executed at once, and its commit then waited for a 15 s query. Meanwhile 134 of 135 upserts of the table failed.
Making the upserts wait would not help: their snapshots precede the `ALTER`, and they would block its checkpoint. So the `ALTER` waits
before it executes, by the commit's rule for pauses, and hands its pause to the commit. Then 0 of 113 failed.
It ignores idle blockers, which the same thread may own, so beside one of those the table is still unwritable for up to 10 s.

That wait ages the snapshot, which made [the row that `ADD COLUMN` misses](duckdb-faults/added_column_misses_concurrent_row.py) likely.
An autocommit `ALTER` has read nothing, so it takes a new snapshot. In an explicit transaction such a row is a conflict.

## A crash in the cleanup of an update

A fuzzer crashed 3 times in 2,100 rounds, and never on a local file. The first guess was a cleanup that had thrown and stayed queued.
In fact the index session's transaction takes the id of the index's creator, so its rollback removed the creator from the running
transactions. A checkpoint then ignored that blocker, and freed updates that were not yet cleaned up.

## An update of a replaced row

[DuckDB detects no conflict](duckdb-faults/overlapping_updates_lose_one.py) between an update in place and a delete with an insert. A check against
DuckDB's own version data cannot tell a replacement from a plain `DELETE`, which loses nothing. So the writer keeps a bitmap for each changed
vector of the commits that a running transaction cannot see, and the later commit fails.

## Kept: `ReplayRisk::POSSIBLE`

The allowlist could decide whether a takeover checkpoints. But if that checkpoint is impossible, as beside an unbindable index with
replayed rows, the writer refuses all commits. That is justified for a WAL whose next replay can differ, not for each `CREATE INDEX` in it.
