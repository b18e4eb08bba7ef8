# The writer: recovery, schema changes and checkpoints

## Recovery

Stock DuckDB replays the WAL before it binds indexes. That path drops a committed `UPDATE`, or fails for good;
[the reproductions](duckdb-faults/) need no pailfs. The extension cannot replace the replay, but it owns the transaction manager,
which the replay calls for each commit. `StartTransaction` binds the indexes first, after every catalog change.
Readers and the writer share that class, so they cannot diverge.

One fault is in the order of the WAL itself: the drop of an owned sequence precedes that of its table. A reader gets the
entries reordered. The writer replaces the WAL by a reordered copy, with a sync and a rename, before DuckDB opens it.

## Fence last

A wrong encryption key or database name used to fence the running writer, and then fail. The daemon now starts as a reader,
the extension opens the database read-only, and only then asks for the fence. That costs one more open for each takeover.

## Schema changes

The WAL has an `ALTER TABLE`'s expression, not its values. `DEFAULT uuid()`, `now()` or a cast under another `TimeZone`
gives each replay its own result.

| Option | Outcome |
|---|---|
| Checkpoint after the commit | Between the two syncs, readers and a new writer replay the expression |
| Rewrite the statement as `ADD COLUMN` and `UPDATE` | Changes which statements succeed, and does not cover `ALTER TYPE` |
| **Commit without the WAL, then checkpoint, with other commits blocked** | Chosen. The header's sync is the commit point |

The change is classified at commit, from the undo buffer, so prepared statements, transactions and every client's API are covered.
Only constants count as safe. The first rule also accepted casts without a time zone, and a review broke it three ways: a cast to an
`ENUM` failed in every replay, which left a volume that no one could open; a `VARIANT` can hold a `TIMESTAMPTZ`; and any `ALTER` binds the
table's `CHECK`s again. A checkpoint needs the other transactions to end; after
10 s the change is rolled back with an error, since the WAL would be wrong.

A large commit takes the same path if it can. Through the WAL it would be uploaded twice, and every reader would replay it.

## Checkpoints

DuckDB checkpoints automatically only if no other transaction holds the checkpoint lock. With 100 ms for each sync,
the commits of two connections overlap without end, and the WAL grew without limit. The extension turns that mechanism off,
and has a gate: once the WAL is too large, new transactions wait until the running ones have ended.

- A pause gives up when no transaction has ended for 2 s, and none starts again while one of those still runs. So
  one forgotten transaction costs one pause. The timeout doubles up to 32 s, for a stream of slow transactions.
- An unfetched result keeps its transaction open, and is the commonest forgotten one. The streaming buffer is raised to 64 MiB. A
  query that has computed all rows then gives up its snapshot.

## Cost

These mechanisms read private members of DuckDB through `PAILFS_EXPOSE_MEMBER`, so the extension is tied to one release. DuckDB
refuses to load it into any other.

## Concurrent attaches

Three threads that attached one writer fenced it in 3 of 4 trials, since DuckDB checks a name only against finished attachments.
A token for each instance now serializes them, from the name check to the end of the task.

That left `IF NOT EXISTS` failing, because DuckDB evaluates it before it calls the extension. Such a query takes the token when each
of its tasks starts, and is recognized by its text. A first version passed a flag from task to task, and one of four
attaches still failed. The tasks of a connection now share the token; the test passed 5 of 5 runs.
