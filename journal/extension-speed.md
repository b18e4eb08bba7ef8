# The extension's reader: the checkpoint threshold, and random keys

## The floor

The benchmarks compared pailfs with a local copy that was reopened after each commit, whose p99 of 433 ms was easy to beat.
The floor is now an open local database that never changes. CPU was the difference between periods with and without ingest,
with 20 ms of noise; it is now that of the thread that advances. The whole process's load is reported too, so that work left
to queries shows: 0.32-0.49 cores against the floor's 0.34-0.37, with a checkpoint every 8 commits.

## `checkpoint_threshold`: 16 MiB

A checkpoint costs each reader two opens: 4.6 s (4.2-7.2) of CPU at 160,000 row groups, against 10 ms for a commit's two
replays. A full WAL costs a new reader one replay, and a new writer two, since it opens the database read-only before it fences.
The limits are 60 ms for each commit, and 3 s for a new writer. Medians and ranges of three runs:

| Threshold | CPU for each commit, computed | First answer, s | First commit, s |
|---|---|---|---|
| **16 MiB** | 54 ms (49-87) | 1.4 (1.4-1.5) | 2.8 (2.6-3.0) |
| 32 MiB | 32 ms (28-53) | 2.9 (2.1-4.0) | 5.0 (3.7-5.9) |
| 64 MiB | 21 ms (18-35) | 3.4 (3.3-8.1) | 7.3 (6.6-11.0) |

Only DuckDB's own default meets both limits, each narrowly. The prototype suggested 64 MiB, from a table with one index and
without timing a writer. 32 MiB was the next guess, from a busy machine, and was wrong too. At 64 MiB the WAL would also
exceed the 64 MiB that the daemon prefetches (`MAX_WAL_BYTES`).

Not tried: a threshold proportional to the metadata size, since only large databases gain from a large one; and skipping the
writer's read-only replay of a WAL that has only row changes.

## Random keys: load the index in parallel

With UUID keys, the first commits after a checkpoint load thousands of index buffers, one at a time, on each of two replicas.
The reader now records each index of which replays modified a quarter, and loads it on 64 threads before the next replay.
A new replica therefore opens its checkpoint and replays its WAL in two steps. The criterion is "modified", not "loaded":
a preloaded index counts as loaded, so it would be preloaded forever.

One run each, on a machine with a load average of 150:

| | Serial | Parallel |
|---|---|---|
| 50 million rows: staleness p99; max | 8.5 s; 12.1 s | 3.1 s; 7.1 s |
| The same: delays of the four commits after a checkpoint, s | 4.8, 12.1, 8.0, 3.1 | 4.1, 0.9, 0.0, 0.0 |
| The same: request p99; reader's peak RSS | 292 ms; 5.1 GiB | 48 ms; 6.0 GiB |
| 10 million rows: staleness p99, Python; SQL | 1.5 s; 1.6 s | 0.4 s; 1.0 s |

The target of 2 s is still missed. Each checkpoint makes the daemon download 1.35 GB, and a new reader has no record yet, so
its first commit loads serially. Not tried: prefetching all metadata blocks at an open, and abandoning a replay when a
checkpoint follows.
