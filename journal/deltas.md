# Deltas and deduplication of rewritten blocks: built, measured and removed

The experiment is commit `d952534`, and `b1b3ebb` reverts it.

## Problem

With a random primary key, each checkpoint rewrites nearly every index block: about 2,200 blocks and
290 MB at 10 million rows. The writer uploads them, and every reader machine downloads them to replay
the next WAL. A rewritten block moves to another offset, but earlier measurements showed that it
differs from its predecessor by 1-8%.

## Decision

**Deltas stay out of the product.** On UUID keys they cut the upload 10 times at first, and about 4
times after 16 checkpoints. They also save a third of the checkpoint time. But the request p99,
staleness and a cold reader's first answer did not move, and on sequential keys no time did. The price
is a new format, a new way for collection to lose data, and a compaction that scans the whole index.

**Plain deduplication is not worth building:** it would save 1.3% of the upload.

## The design

It adds 533 lines to the engine, and removes 101.

| Part | How |
|---|---|
| Finding the predecessor | The writer hashes 64 samples of 32 bytes of each chunk of 64 KiB or more that it reads or commits. The published chunk with the most equal samples wins. |
| Encoding | Zstandard level 1 of the XOR with the base. The base must be in the writer's cache. |
| Depth 1 | If the predecessor is a delta, its base is used. A delta above 12% of the stored base is replaced by a full chunk, which becomes the next base. |
| Format | `ChunkRef` also holds the hash and the location of the base. |
| Reading | The delta and a missing base are requested at the same time, so a miss is still one round trip. |
| Liveness | A reference to a base adds 1 to its object's `live_bytes`, since a base can be shared. An unpublished delta pins the object of its base. |
| Compaction | An object does not record which deltas depend on it, so each round scans the whole chunk index. An object that is being compacted accepts no new delta. |

## Method

`python -m benchmarks.deltas BINARY DATABASE_FILE OUTPUT_DIRECTORY`, at the experiment's commit.
Zinfandel has 10 million rows, and the emulator 50-150 ms and 90 MB/s for each connection, with no
limit on the total. One reader with a preloaded cache gets 5 requests a second. The oracle checked
every answer, and none was wrong.

DuckDB checkpoints at its default threshold: every 140,000 rows with UUID keys, and every 180,000 with
sequential ones. To fit five checkpoints into a minute, the writer commits 20,000 rows every 1.5 s,
which is 13 times the normal rate, and maintenance runs every 10 s. Each mount has a disk cache of
3 GiB (UUID) or 1,500 MiB (sequential), where the default is 20 GiB. The binaries ran alternately.

**Trust the byte counts, not the times.** The machine had a load average of 31 to 124, and each run
shared its 6 cores with another run, and often with a compiler. A p99 is of about 300 requests, so it
is the third or fourth slowest.

## UUID keys

Totals for five checkpoints, WAL included; three runs each, against `83f6a28`.

| | Full chunks | Deltas |
|---|---|---|
| Uploaded, MB | 1,489, 1,471, 1,472 | **149, 148, 148** |
| Warm reader, MB | 1,627, 1,621, 1,585 | **458, 428, 507** |
| The same with a cache that never fills (6 GiB, one run) | 1,444 | **140** |
| Warm reader, requests | 1,551, 1,504, 1,537 | 1,251, 1,191, 1,275 |
| `COMMIT` with a checkpoint, median of five, s | 2.21, 1.68, 1.72 | **1.21, 1.20, 1.17** |
| The slowest of the five, s | 3.02, 2.38, 2.62 | 1.29, 1.41, 1.51 |
| Request p50, ms | 19, 12, 11 | 12, 13, 12 |
| Request p99, ms | 528, 520, 721 | 602, 701, 696 |
| Staleness p99, s | 3.7, 5.4, 5.6 | 5.0, 3.4, 3.6 |
| Cold reader, first lookup, s | 4.1, 3.8, 4.4 | 4.0, 4.3, 3.9 |
| Cold reader, MB | 388, 391, 388 | 375, 375, 372 |
| Cold reader, requests | 342, 343, 342 | 786, 784, 776 |
| Stored bytes over a plain copy (2,139 MB) | 0.49 in all | 0.34 in all |
| The same, with retired objects that await deletion | 1.05 in all | 0.43 in all |
| CPU of the writer's mount, s | 17.0, 15.9, 17.6 | 9.8, 9.9, 10.3 |
| CPU of the reader's mount, s | 9.1, 10.8, 10.7 | 8.8, 8.8, 8.4 |

- **The reader's gain depends on its cache.** It downloaded 18 MB in each of the first two cycles, and
  150 MB a cycle once the 3 GiB were full. The cache holds each reconstructed block beside its base,
  so deltas save no cache space. The extra bytes were not split into evicted bases and read-around.
- **The stored size falls** although bases stay alive. DuckDB's free blocks still hold the previous
  generation of the index, and both generations share one base.
- **A cold reader gains nothing**, since it needs every base.

## Sequential keys

Three runs each, against the earlier `1230f83`.

| | Full chunks | Deltas |
|---|---|---|
| Uploaded, MB | 82, 82, 82 | 42, 42, 42 |
| Warm reader, MB | 72, 72, 72 | 35, 34, 34 |
| `COMMIT` with a checkpoint, median of five, s | 0.74, 0.72, 0.76 | 0.69, 0.64, 0.70 |
| Request p50, ms | 14, 14, 15 | 15, 15, 17 |
| Request p99, ms | 86, 154, 78 | 81, 59, 167 |
| Staleness p99, s | 1.5, 1.2, 1.4 | 1.3, 1.4, 1.5 |
| Cold reader, first lookup, s | 2.7, 2.9, 3.1 | 2.8, 2.8, 3.2 |
| Cold reader, MB | 20, 18, 19 | 20, 19, 19 |
| Cold reader, requests | 136, 234, 167 | 242, 220, 207 |
| Stored bytes over a plain copy (993 MB) | 0.22 in all | 0.19 in all |
| CPU of the writer's mount, s | 2.5, 2.1, 2.5 | 2.1, 1.9, 2.2 |

About 110 of the 187 blocks of a checkpoint become deltas. That saves 8 MB every three minutes at the
normal rate.

## Drift from the base

One run of 24 checkpoints with UUID keys, from 10 to 13.4 million rows. Without deltas, each of the
first five cycles uploads about 295 MB; that binary was not run for longer.

| Checkpoint | 1 | 2 | 3 | 4 | 5 | 6 | 8 | 12 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Deltas, count | 2,043 | 2,069 | 2,085 | 2,103 | 1,965 | 1,812 | 2,072 | 1,963 | 2,356 | 2,377 | 2,356 |
| Deltas, MB | 3.3 | 5.6 | 7.8 | 9.9 | 10.5 | 9.0 | 12.7 | 14.0 | 22.5 | 20.8 | 20.9 |
| Full blocks, count | 101 | 117 | 124 | 128 | 292 | 474 | 239 | 472 | 184 | 239 | 377 |
| Full blocks, MB | 9.1 | 11.4 | 13.9 | 14.7 | 27.6 | 44.0 | 19.7 | 44.5 | 18.2 | 25.1 | 43.2 |
| Uploaded with WAL and compaction, MB | 22 | 23 | 28 | 31 | 44 | 59 | 39 | 70 | 56 | 52 | 86 |

A cycle uploaded 53 MB on average, and 75 MB over the last eight, so five checkpoints flatter the
design. It was still rising. Compaction read 594 MB. The reader with 3 GiB downloaded 140 MB a cycle,
only half of the figure without deltas. Afterwards the bucket held 0.39 times a plain copy, and a cold
reader needed 4.8 s, 446 MB and 1,237 requests.

## Plain deduplication

Written blocks whose hash equals that of any chunk in the previous version, over five checkpoints:

| Keys | Blocks | Stored size | Of the upload |
|---|---|---|---|
| UUID | 95 of 11,027 (0.9%) | about 19 MB | 1.3% |
| Sequential | 23 of 933 (2.5%) | about 1 MB | 1.3% |

A reader already has that gain, since its cache is keyed by content. A checkpoint after each commit
was not measured.

## Correctness

The simulation's checker was extended to bases, and `PAILFS_FORCE_DELTAS=1` makes its random chunks
into deltas. 2,000 seeds pass, with 1,614 manifests that move a base. The first version failed:

- In 21 of 1,000 seeds, **an object was never deleted**. The pin on a base belonged to the open log
  object, which outlives its chunks on an idle writer. It now belongs to the staged chunk.
- 317 more failed the space bound, whose recount omitted bases. So does `usage.live_bytes`, and that
  was not fixed.

Two further hazards had to be designed around. A delta can have the hash of its own base, so a shared
download keyed by hash would wait for itself. And a flush must read the base pins both before and
after it takes its manifest.

Not done: a format version that still reads existing volumes, bases in `verify` and `restore`, a
compaction that does not scan, the model check, and the fault suite.

## Wrong guesses and failed attempts

- **"The download is what makes requests slow."** With a tenth of the bytes (6 GiB cache), the p99 was
  536 ms against 598 ms, well within the noise.
- **"All blocks will be re-based at the same checkpoint."** They drift at different rates. At most 21%
  of a checkpoint's blocks were stored in full.
- **"Deltas cost writer CPU."** The mount used 40% less, with far fewer bytes to send.
- **A threshold of 25%** uploaded 136 MB instead of 149 MB over five checkpoints, in one run. 12% was
  chosen by calculation: a delta that grows by `d` each time against a full size `F` is cheapest when
  re-based at `sqrt(2Fd)`. The two were not compared in a long run.
- **The first UUID series measured scattered objects.** At `1230f83`, a reader sent nearly one request
  for each block. The series was repeated after `6a2c673`, which appends chunks in write order.
  Sorting large prefetches by location, tried in between and not kept, gave the two columns on the right.

| At `1230f83` | Full chunks | Deltas | Full, sorted | Deltas, sorted |
|---|---|---|---|---|
| Uploaded, MB | 1,516, 1,500, 1,508 | 149, 155, 149 | 1,503 | 152, 149 |
| Warm reader, MB | 1,491, 1,497, 1,491 | 241, 243, 240 | 1,502 | 209, 225 |
| Warm reader, requests | 9,102, 9,233, 9,164 | 2,421, 2,905, 2,468 | 2,272 | 1,658, 2,022 |
| `COMMIT` with a checkpoint, s | 2.09, 2.57, 2.16 | 1.17, 1.35, 1.25 | 2.37 | 1.20, 1.51 |
| Request p99, ms | 559, 1,023, 520 | 762, 607, 535 | 614 | 682, 683 |
| Staleness p99, s | 3.9, 4.6, 4.4 | 3.6, 4.4, 8.0 | 4.8 | 3.9, 3.5 |
| Cold reader, s | 4.8, 4.5, 4.8 | 5.4, 4.9, 5.0 | 5.0 | 4.8, 5.1 |
| Cold reader, requests | 2,143, 2,150, 2,237 | 2,546, 2,620, 2,550 | 716 | 1,982, 2,176 |

## When deltas would win

They win when the key is random **and total bandwidth is the limit**. That case was not measured: the
emulator limits each connection only, there was one reader machine, and 50 million UUID rows did not
fit the space available. The following is calculated from the byte counts above.

- **A fleet behind one link.** 60 machines download 17 GB after each checkpoint at 10 million rows,
  and about five times that at 50 million. At 10 Gbit/s that is 14 s and 70 s, against a staleness
  bound of 15 s. Deltas would divide it by 2 to 10, depending on the cache and the drift.
  [prefetch.md](prefetch.md) records a fleet that filled its store's link with 5.6 GB.
- **A slow link on one machine.** At 1 Gbit/s and 50 million rows, a checkpoint takes 12 s to transfer.
- **Transfer that is paid for**, such as readers in another region: 180 GB a day for each machine at
  10 million rows and the normal rate.

Reopen this decision if a UUID run at 50 million rows, or on a fleet, misses the staleness bound with
a saturated link. The cache must then keep bases in preference to reconstructed blocks. A time-ordered
key is the cheaper remedy where the schema allows it: sequential keys upload 18 times less without
any delta.
