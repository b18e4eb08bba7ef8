# The Zinfandel workload, its oracle and the benchmark method

Figures are single runs on a shared 32-core machine, with DuckDB 2.0.1 and files in tmpfs.

## Problem

The demo, the fault tests and the benchmarks must check every answer, at the commit that the reader
saw, on databases from a few thousand rows to 100 GB. The check cannot use DuckDB or pailfs, since a
fault in either would be on both sides of the comparison.

## The oracle

| Option | Outcome |
|---|---|
| Run each query on a local DuckDB copy at the same commit | Not built. It is not independent, and needs a copy for each commit. |
| Replay every commit into a Python model | Not built. Time and memory grow with the database. |
| Columns that are linear modulo a prime, summed in closed form | Not built. It covers plain sums, but no join or filter on a value. |
| Pseudorandom columns with a prime period of 1,000,003 rows | Chosen. |

A sum over any range is a number of whole periods plus one prefix, and a dashboard's window is at
most 600,000 rows. The oracle therefore holds four arrays of 8 MB at any database size. Checking 293
answers on 50 million rows took 1.3 s, interpreter start included. The period is prime so that it
never lines up with a row group, which would give identical blocks and flatter a content-addressed
cache. Keys, timestamps and documents do not repeat.

A request reads the commit number and then runs its statements on the same cursor. The window bounds
are thus constants, which DuckDB prunes row groups with, and each request also tests that the
snapshot stays fixed between statements.

A commit is four statements. `regional_summary` and `full_scan` give a mismatch for each of the 14
proper subsets. The other dashboards notice only the rows that they read. Adding a count of every
table to each request was rejected: a lookup would then no longer measure a lookup.

The index audit is useful only if DuckDB really takes the index for one statement and scans for the
other, so a test asserts that on the query plans.

## Load speed

| Data | Rate |
|---|---|
| Sequential keys, no document | about 400,000 rows/s; 50 million rows are 4.4 GB |
| 2 KiB documents, as concatenated SHA-256 digests | 1 GB in 12.5 s (43 s of CPU) |
| 2 KiB documents, as one row hash XORed with a constant for each word | 1 GB in 1.7 s (6 s of CPU) |

Without documents the limit is DuckDB's index maintenance, most of which is on one thread: of 3.3 s
for 2 million rows, 1.9 s is the `COMMIT`. `preserve_insertion_order=false` gained nothing. A foreign
key cannot be added after the load. A 100 GB database is therefore best made with
`--document-bytes 2048`, and the benchmarks keep their generated databases.

## The dashboard's peer

The peer is a reader that reopens a local copy after each commit. DuckDB's file lock keeps it out of
the writer's file, so a local writer publishes an immutable directory for each commit: a hard link
to the last checkpoint's file, and a copy of the WAL. To be fair to the peer:

- Replication is free. The copy is complete and in the page cache before the link moves.
- It reopens only when the link has moved, since `ATTACH OR REPLACE` of the same path does nothing.
- It runs at the same time as pailfs, with the same arrivals, keys and thread count.

To be fair to pailfs, the mount's cache is preloaded, as the peer's page cache is. `--cold-cache`
turns that off.

At 50 million rows, the peer answers in 5-15 ms on an open snapshot, and in up to 1 s when the
request pays for WAL replay.

A wrong guess: 304 KB of WAL for each commit suggested a checkpoint every 55 commits at the default
threshold of 16 MiB. It comes every 37 commits, at 11 MB. The run is 400 s, so that it spans two, and
it fails if it spans none.

A second wrong guess: a short run could lower the threshold in proportion. At 1.6 MiB every commit
checkpointed, so the WAL was always empty and the peer's p99 was 20 ms. `--time-scale` below 1 now
issues `CHECKPOINT` at a scaled commit count. The WAL is still shorter than in a full run, which
favours the peer, so the two kinds of figure are not comparable.

Staleness is the time from the acknowledgement of the oldest commit that a request did not see to
that request's arrival. It is 0 for most requests, so only its tail is informative.

## The scan's peer

PyPI has httpfs for DuckDB 2.0.0, which reads ahead asynchronously. It is a far stronger peer than
httpfs on 1.5.5, where an earlier measurement of TPC-H SF5 took 22-35 s with 4 threads and 2.8-4.6 s with 64:

| Cold, attach included | Q1 | Q3 | Q6 |
|---|---|---|---|
| httpfs 2.0.0, 4 threads | 2.8 s | 3.7 s | 2.9 s |
| httpfs 2.0.0, 16 threads | 1.6 s | 2.1 s | 1.5 s |
| httpfs 2.0.0, 64 threads | 1.7 s | 1.9 s | 1.4 s |
| DuckLake 1.5.5, 64 threads | 1.7 s | 3.3 s | 2.3 s |
| Local file, 4 threads | 0.38 s | 0.25 s | 0.11 s |

The benchmark uses the stronger one. DuckLake is available only for 1.5.5.

## What the first runs showed about the method

- The first full dashboard run gave a request p99 of 32 ms against the peer's 478 ms, and a staleness
  p99 of 9.0 s. Every commit reached all readers within 3.1 s, except those just after a checkpoint.
  A run without a checkpoint would have reported every target as met.
- With UUID keys, requests waited 110 s for a snapshot while the staleness bound held, since
  staleness counts to a request's arrival. `uuid-ingest` therefore also limits the request time.
- A warm scan in a new process includes one poll of the store, which hides the cost of reading
  through the mount. `scan` reports it with and without the open.
