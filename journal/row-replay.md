# A reader replays row changes itself, and defers the keys of unused indexes

## Problem

Each commit is replayed on two replicas in every reader process. `perf` of the reader's thread, for commits of 10,000 rows of 8 columns
with 400 recent updates and 6 late changes; the keyed table adds a primary key, an index and 50 late upserts:

| Share of the thread's CPU | No index | Keyed |
|---|---|---|
| Inserts into the delta indexes | | 44% |
| The append to the transaction's local storage | 19% | 7% |
| Its scan, and the second append | 22% | 9% |
| Updates, of which nearly all is the scan of the old vector | 13% | 10% |
| Reading the WAL four times from the daemon | 9% | 5% |

That scan of the old vector is also why [scattered updates blocked readers](bugs/scattered-updates-block-readers.md). A prefetch hid it
only while the cache was large enough.

## Decision

- `Tail::split_into_parts` divides a WAL into runs of commits. DuckDB replays those with a schema change or a bulk append, and
  `replay/row_replay.cpp` all others. A writer, its trial and an encrypted WAL keep DuckDB's replay.
- An update passes NULLs as the old values. They serve only a rollback or an older snapshot, and a replica has neither. So the replay
  reads no data block, and its cost depends on the WAL alone.
- An insert goes straight to the table.
- A delta index collects its keys in a `ColumnDataCollection` until a query of the process has used an index of that name. The first lookup
  inserts them. A primary key that only the writer's upserts need is never built.
- A delta is abandoned once all indexes take half of `memory_limit`, and it a sixteenth. Lookups then scan the table until the next
  checkpoint. Before, the advance failed.

## Measurements

The reader thread's CPU time for a commit, over both replicas; mean of 39 commits, with the two builds side by side on shared cores.
No query runs, so the keyed figure has the gain of both changes.

| | Before | After |
|---|---|---|
| No index (the replay alone) | 11.7 ms | 7.1 ms |
| Keyed | 32.2 ms | 11.4 ms |

`scripts/benchmark advance` has wider rows, three indexes on 2 million rows, and a reader that looks up two of them. One run each gave
40.3 ms for `217cbbd`, and 28.0 ms now, which includes the gain of [rarer checkpoints](random-keys.md).

400 scattered updates among 12 million rows, with `--cache-size=0 --memory-limit=32MiB` and 300 ms of latency, missed the bound of 15 s,
and now meet it. The profile is flat: the one append is 19%, the socket 11%, page faults 11%.

## Options not taken (reasoned, not built)

- **A limit on a commit's replay cost, above which it commits by a checkpoint.** A checkpoint rewrites each touched column of each row group.
- **No delta at all, and a scan of the replayed rows in each lookup.** `ART::Scan` is not virtual, so it needs a second index scan.
- **No replay on the standby.** The next advance would replay two commits, so the total stays.
- **Sharing the appended segments between the replicas.** A replay would change memory that the other's queries read.

## Faults inside the row loop

The loop reads no data block, so the tests that block such a read reach only DuckDB's replay. It does load a column's metadata at its first update. `tests/extension/test_fault_row_replays.py`
holds that download after the same commit has updated another table, and then adds a read error, a killed daemon, five kinds of exit and a fork. They found no fault.

## What remains

A commit that has both scattered updates and a schema change or a bulk append still reads their blocks, as does each commit of an
encrypted database.
