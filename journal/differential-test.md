# The differential test

## Problem

DuckDB's WAL replay can return other values than the writer did, so a fresh `ATTACH` is no oracle. The
expected answers must come from the writer, at each version.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Which commit does a reader's version have? | The writer reports a version after each commit. One between two reports must have all answers of one of the two | A counter table adds an insert to every transaction, so no commit would be pure DDL |
| Expected top-N | `list_sort(list(column))` on the writer | The same query: the writer prunes row groups wrongly too |
| Sequences | A new writer's `nextval` must exceed the last committed one | Comparing values: the writer's include uncommitted transactions |
| Crashes | Each seed and each writer is a process, and a step is logged before it runs | |

Two false failures: a storage format before 2.0 respells `TIMESTAMP` types in the text of a default, which the
probe now normalizes. And `duckdb_tables().index_count` on the writer counts another transaction's uncommitted
index. That column is no longer compared.

## Results on stock replay

With the emulator at no latency, on a busy 32-core machine:

| Route | Steps | Result |
|---|---|---|
| `stock` | All kinds | Seeds 1 to 5 failed within 52 versions: 2 on a table checksum, 3 on top-N |
| `stock` | No deletes, bulk inserts, `CREATE INDEX`, retyping or unrepeatable defaults | 3 of 3 seeds passed, with 45,151 answers |
| `python`, as of `69b2e59` | About the same | 3 of 4 seeds passed, with 85,210 answers in 54 s on 4 jobs. One failed on top-N, and was not traced |

## Results on the extension

| Code | Seeds | Answers | Wrong | Time, at a load average of 125 on 32 cores |
|---|---|---|---|---|
| `02eadb7` with the fixes below, except that of structs | 1 to 33 | 1,438,791 | 0 | 789 s on 10 jobs |
| `1ab363c` | 101 to 104 | 196,346 | 0 | 227 s on 4 jobs |
| `2fc95c9` | 32 seeds | 1,456,015 | 0 | 322 s on 10 jobs, at a load of about 40 |

One early run of seed 12 ended at its 72nd statement, and a bug in the harness's cleanup hid the error. It
passed twice afterwards, so the cause is unknown.

## Faults that it led to

These seeds found none of them: a seed has few transactions that mix schema
changes. So a throwaway variant ran only such transactions, with a second connection and few probes, and
about 75 cases were written from DuckDB's source. Each row has a reproduction in `duckdb-faults/` and a
test in `tests/extension/test_writer_recovery.py`.

| Fault | Found by | Effect | The writer now |
|---|---|---|---|
| `nextval`, while another transaction drops or replaces the sequence | Source | No reader or writer opens; or the new sequence gets the old value | Fails the commit as a conflict |
| `ALTER TABLE`, while another transaction creates an index on it | The variant | No reader or writer opens | The same |
| `CREATE INDEX` during an uncommitted `RENAME TO` | The test of the row above | The same, because the index is logged with the uncommitted name | The same |
| An `ALTER` with a type or macro that is temporary, or on the search path | Source | The same | Commits by a checkpoint |
| `ALTER ... USING` a `VARIANT`, or a struct's field with a column's name (the fault of `replay_ignores_time_zone.py`) | Source | Values in another time zone | The same |
| An insert after checkpointed NULL structs, in an indexed table of a format before 2.0 | The variant | The writer itself reads NULL fields until its next checkpoint | Starts a new row group in such a table, as DuckDB does for `VARIANT`. These formats never merge them |
| `STORAGE_VERSION` upgrades a file of DuckDB 1.5 | A report | No WAL of that writer matches the file | Patches the main header itself, and checkpoints before its first commit |

The first guess on the upgrade was an obsolete WAL, visible for a second. The cause is an uninitialized
database identifier in the rewritten main header, so dropping that WAL would have left every later one
unreadable.

Committing the three conflicts by a checkpoint was rejected: it waits for the other transaction, and the
checkpoint of a renamed, concurrently indexed table fails with an internal error.

## Not solved

- An index expression that binds differently in another session (a temporary macro, `default_collation`)
  fails there with an error, after a checkpoint too, as it does on a local file.
- A `RENAME TO` that starts between the check of a `CREATE INDEX` commit and its WAL write is missed.
