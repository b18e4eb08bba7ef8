# Workloads that the product was not tuned to

## Problem

Every optimization had been measured on one schema, with few row groups and an undisturbed writer.
Four benchmarks cover the rest; `docs/workloads.md` at `2460cd4` has their current figures.
The figures here are single runs on a shared 32-core machine at a load average of 30-150, with the
local-file control in the same run.

## 1. The warm-up loaded every column of every row group

The Python reader's [empty sample](python-client.md#warming-up) was chosen on 4,900 row groups and 8
columns. Its cost is proportional to row groups times columns, and its 2 s budget is checked only
between tables. The plain-SQL reader beside it, which loads only the columns that it reads, showed
the waste. These runs commit 5,000 rows every 5 s.

| Row groups | | CPU for each commit | Peak RSS | Staleness max | Request max |
|---|---|---|---|---|---|
| 10,000 | Every column | 1.9 s | 713 MiB | 0.7 s | 0.17 s |
| | No sample | 0.3 s | 215 MiB | 0.5 s | 0.16 s |
| 40,000 | Every column | 7.0 s | 2,429 MiB | 4.4 s | 0.20 s |
| | No sample | 0.8 s | 481 MiB | 0.7 s | 0.35 s |
| 160,000 | Every column | never idle | 10,077 MiB | 13.4 s | 7.2 s |
| | No sample | 3.4 s | 1,567 MiB | 2.2 s | 1.5 s |

The sample now runs only in a database with at most 32 metadata blocks, where it costs about 0.5 s
of CPU at most. Above that, the first request on a snapshot loads its own columns. Two options were
rejected without a measurement. A limit on rows does not see the row group size. Interrupting the
sample after a timeout spends the CPU, and warms the oldest row groups only.

## 2. The kernel's read-ahead made hinted metadata serial

The first answer at 160,000 row groups took 8.4 s, against 1.2 s on a local file. The first guess was
an incomplete hint, and it was wrong: all 1,438 metadata blocks had arrived after 0.8 s. They lie in
41 runs and 41 single blocks. At the end of each run, one FUSE read covered the last metadata block
and the unhinted blocks after it, so DuckDB waited one round trip for each run.

| Reading only the metadata blocks, on a new mount | Time | Misses |
|---|---|---|
| Page cache | 5.5 and 5.6 s | 142 and 141 |
| The same with `POSIX_FADV_RANDOM` | 0.7 and 0.5 s | 3 and 1 |

With direct I/O for snapshots, the first answer through Python fell from 8.7 to 2.8 s, and its
download from 218 to 27 MB.

## 3. Read-around downloaded whole databases

Four misses in a region within 30 s counted as a serial chain, also when they came from separate
requests. Requiring a chain of dependent misses landed together with direct I/O, so these figures
show the sum of both changes.

| Downloaded by a reader in 65 s, Python / SQL | Live | Before | After |
|---|---|---|---|
| 4 of 10 columns | 215 MB | 214 / 214 MB | 53 / 61 MB |
| 4 of 252 columns | 683 MB | 112 / 345 MB | 47 / 47 MB |

It has a price: with more of the file left in the bucket, the plain-SQL request p99 of those two runs
rose from 229 to 402 ms, and from 365 to 394 ms. In
`disruption`, whose readers start cold, the undisturbed request p99 rose from 45 to 446 ms, against 346
and 289 ms for the local copy: 62 of the 63 requests over 0.2 s were point lookups of old rows.

For that reason the chain requirement was removed again; [prefetch.md](prefetch.md) has the comparison.

## 4. Direct I/O made each WAL replay slow

DuckDB reads a WAL twice, 4 KiB at a time. Without the page cache, a warm `ATTACH` with a 14 MB WAL
made 6,856 FUSE reads, and took 0.30-0.66 s against 0.03-0.04 s on a local file. With deletes and
reinserts in 10 million rows, an advance then took longer than the 2 s commit interval. A plain-SQL
reader that advances before each request never caught up: its p99 rose from 1.7 to 18 s.

WAL files now use the page cache again. The same `ATTACH` takes 0.04-0.06 s, and that p99 is 2.5 s,
against 1.6 s for the local copy in the same run.

## Mistakes in the benchmarks

- The first query filtered only on the primary key, so DuckDB used the index and loaded no zone map:
  11 ms instead of about 50 ms at 10,000 row groups. Half of the requests now have a second filter.
- A batch of 5,000 rows exceeds a row group of 2,048, so DuckDB wrote it to the database file and not
  to the WAL, unlike at full size. The batch is now 2,000 rows.
- Subtracting an idle period's CPU time fails if the reader is still catching up in that period, as
  it was in the "never idle" row above.
