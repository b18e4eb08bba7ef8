# Prefetch and the read path

## Problem

At the [baseline](baseline.md), a cold reader needed 16.6 s for its first answer, a cold writer 38 s
for its first commit, and staleness reached 12.7 s after each checkpoint. The request counts gave the
cause: 184 and 402 requests for only 16 MB, one after the other. DuckDB follows pointers, through its
metadata and through the index blocks that a WAL replay or an insert touches.

All figures here are single runs on a loaded machine, at 50-150 ms for each request, unless a range
is given. The gains are many times the noise. `docs/performance.md` at `2460cd4` has the
current figures from a quiet machine.

## 1. Hints from the writer

The writer's mount sees which blocks DuckDB reads, and a replay reads the same ones. It publishes
them in the manifest, with the metadata blocks and the blocks of the last checkpoint.

| 50 million rows, empty cache | Before | With hints |
|---|---|---|
| First aggregation | 16.6 s | 2.06 s |
| First lookup | 17.8 s | 2.48 s |
| First commit of a new writer | 38 s | 1.51 s |
| Staleness p99 in the dashboard run | 9.0 s | 1.4 s |

Choices:

- **The mount parses DuckDB's free list** to find the metadata blocks, instead of a client calling
  `pragma_metadata_info()`. That works for every client and for `import`. The result equalled the
  pragma's on a 4.4 GB file. An encrypted file gets no metadata hint.
- **The read set survives a checkpoint, minus the freed blocks.** Clearing it is simpler, but DuckDB
  keeps unchanged index blocks in memory and never reads them again, while a cold replay needs them.
- **The written set is not derived from the index layers on the reader.** That needs no format, but a
  flush can merge a checkpoint's layer within one round trip, before any reader has polled.
- **More than 1,024 new read hints wait for four confirming reads.** A scan in the writer looks like
  index reads, and would otherwise make every reader machine download the scanned columns.
- **A checkpoint of more than 1,024 blocks has no written hint**, or a bulk load would make a cold
  scan download the whole load.
- **Following the written hint always was wrong for a fleet.** On 60 machines, a checkpoint that merged
  row groups of a column that no dashboard reads made all mounts download it at once: 5.6 GB in 10 s,
  which filled the store's link and took staleness to 13.4 s. A mount now follows a list of more than
  128 blocks only if its clients read half as many blocks of the previous list. (First it was half *of*
  that list, so a small useful checkpoint vouched for a large useless one: 4.1 s.)
- The first encoding was one varint for each chunk, capped at 12,288. The indexes of 50 million UUID
  rows are most of a 37,000-block file, so the encoding now has bit masks, and a limit in bytes.

## 2. Read-around

Hints need a previous writer. After an import, or when the cache has lost the index, the first batch
on a random key still read its blocks one by one. A region of 256 chunks is now fetched on its fourth
serial miss.

| 5 million UUID rows, cold writer, no hints | Before | With read-around |
|---|---|---|
| First commit | 98.4 s | 3.0 s |
| Second commit | 4.5 s | 0.3 s |
| Downloaded by the writer | 142 MiB | 219 MiB |

On a reader it applies only if the file fits the cache. Point lookups on a large file would trigger
it all the time, and evict the working set. That was not enough: five small range queries a second made
a reader download 214 of 215 MB within a minute. Misses of separate requests are no chain, so it
needed, from commit `8ff7493`, 16 misses in a row that each start within 50 ms of the previous one's end.

That saved bytes and lost the main number. The downloads had been warming the cache for point lookups of
old rows. Both rules side by side, `dashboard --cold-cache --time-scale 0.5`, 50 million rows, one run each:

| | Chain of 16 misses | Any 4 serial misses | Local copy |
|---|---|---|---|
| Request p99 | 605 ms | 72 ms | 232-236 ms |
| Downloaded by the reader mount, of a 4.4 GB file | 247 MB | 598 MB | |

The chain rule is removed again. A file that fits the cache is downloaded at most once a machine.

## 3. The kernel's page cache: adopted, then removed

In commit `154d225`, snapshots shared an inode while the file was unchanged, so `FOPEN_KEEP_CACHE` let
the kernel serve a new DuckDB instance. Median of 7 alternating runs, in ms, a new instance on a warm mount, 4 threads:

| | Local file | `direct_io` | Page cache |
|---|---|---|---|
| Q1 / Q3 / Q6 | 249 / 274 / 122 | 353 / 372 / 190 | 275 / 263 / 146 |
| The same with `ALWAYS_PREFETCH` | 222 / 231 / 98 | 230 / 206 / 108 | 240 / 213 / 105 |

With DuckDB's prefetch the copy is hidden on other threads, so the gain is for plain SQL clients and
in CPU time. The feared cost was the kernel's read-ahead, which fetches one or two more blocks after
two adjacent reads; `max_readahead` did not change that. It added under 1% to the bytes of a cold scan.

That measurement was right for one kernel, 7.3, and the conclusion was wrong. Three other runs found it:

- Two of 60 fleet machines had twice the misses and twice the staleness. They ran Linux 6.18, which
  reads a block as pieces of 128, 116 and 128 KiB. The last piece reaches into the next block, so the
  wanted block waits for a chunk that no one needs and no hint covers.
- The quiet benchmark machine also ran 6.18. Three alternating runs there:

  | | Page cache | `direct_io` |
  |---|---|---|
  | Cold Q1 / Q3 / Q6 | 2.41 / 3.05 / 2.32 s | 1.28 / 1.52 / 1.19 s |
  | Bytes of those | 377 / 441 / 357 MB | 244 / 275 / 233 MB |
  | Warm, through Python | 0.32 / 0.32 / 0.23 s | 0.36 / 0.33 / 0.23 s |
  | Warm, plain `ATTACH` without prefetch, ratio to a local file | 0.94-1.23 | 1.39-1.83 |

- Even on 7.3, reading 1,438 hinted metadata blocks in 41 runs took 5.5 s instead of 0.6 s, one round
  trip for the overshoot at the end of each run.

A mount cannot tell read-ahead from a demand read, and cannot turn it off. The dashboard's p99 was the
same either way (22.6 and 22.7 ms). So commit `8ff7493` went back to `direct_io`, and removed the shared
inodes. The price is the last row above, which one `SET storage_block_prefetch` avoids.

Removing it for *all* files was wrong too. DuckDB reads a WAL twice in 4 KiB calls, so a 14 MB WAL became
6,856 FUSE requests, and a warm `ATTACH` took 0.30-0.66 s instead of a local file's 0.04 s. With a commit
every 2 s, an advance then outlasted the interval. A snapshot's WAL uses the page cache again.

## 4. Read-ahead

The first version followed only exactly adjacent reads. It failed twice:

- With the page cache, `dd` on a partly cached file fell from 382 MB/s to **16 MB/s**. The kernel
  skips what it has, so the mount saw short runs, and never built up a window.
- A cold Q6 without DuckDB's prefetch stayed at 24 s, since a column's runs are short.

A stream now continues across gaps of 32 chunks: `dd` runs at 417 MB/s, and that Q6 takes 9.5 s for
2.6 times the bytes. That trade is wrong for a client that prefetches by itself, so read-ahead is off
while 12 or more reads are waiting, except for long runs without gaps.

## 5. The depth of DuckDB's own read-ahead

A cold Q6 took 2.4 s with `ALWAYS_PREFETCH`. The guess was `async_threads`, and it was wrong: 128, 256
and 512 threads all gave 2.3-2.4 s. A request timeline showed waves of about 55 reads, the automatic
`read_ahead_depth` at 4 threads.

| `read_ahead_depth`, `async_threads` | Cold Q6 | Cold Q3 | `LIMIT 5` on a wide table |
|---|---|---|---|
| automatic, 256 | 2.37 s | 3.08 s | 56 MB |
| 64, 256 | 0.75 s | 1.13 s | |
| 128, 256 | 0.63 s | 0.96 s | 444 MB |
| 128, 128 | 0.99 s | 1.51 s | |
| 256, 256 | 0.59 s | 0.96 s | |

The Python client uses 64: most of the gain, for half the waste of 128 on a `LIMIT`.

## 6. Memory

128 concurrent 4 MiB reads took the baseline's reader to 1,514 MiB, since nothing bounded downloads
between the request and the disk cache. A byte limit brought the same run to 940 MiB. Turning off
transparent huge pages in the allocator took an idle mount from about 70 to 17 MiB, and the peak of
an 8,000-block sync from 956-1,016 to 751-874 MiB.

## 7. Downloads after a checkpoint

On 60 machines, each mount downloaded 77 MB after a checkpoint of 13 MB ([fleet.md](fleet.md)). The
suspect was read-around, wrongly: it is off for a file that exceeds the cache. A trace of every read
(`PAILFS_LOG=trace`), on 2 million shipments with 1 KiB documents and a 1 GiB cache, showed four causes.

- **Cache hits drove read-ahead.** One miss started a stream, and a dashboard's hits on narrow columns
  continued it across the documents between them. One window downloaded 17 MB of documents that nobody
  read, and a window can be 128 MiB. Only misses, and first reads of what read-ahead downloaded, count
  now. The window is at most 4 times their number in all current streams. A limit for each stream by
  itself was tried first, and took a cold Q6 without DuckDB's prefetch from 5.5 to 14.5 s, since its
  threads keep starting new streams. With the sum it takes 5.0-6.0 s, against 6.0-6.1 s before.
- **The written hint was all or nothing, by block count.** A followed list included the documents. A
  refused one (342 blocks) left 14 serial misses on blocks of 0 to 175 KB. Every block saves one round
  trip, whatever it costs, so the smallest now go first, within a budget of stored bytes.
- **Hits confirmed a deferred read hint,** and 1,024 blocks (256 MiB) needed no confirmation. This
  is from reading the code: the runs had no such list.
- **A WAL could queue behind prefetch,** also from the code. It had background priority, and once
  congestion had lowered the request limit, up to 192 background requests were ahead of every demand
  read in one FIFO queue. Background requests now have their own limiter.

| A commit every 0.7 s, a checkpoint every 6; side by side, one run | Before | After |
|---|---|---|
| Downloaded in 100 s, WALs included | 544 MB | 475 MB |
| Staleness p99 / max | 1.7 / 2.2 s | 1.3 / 1.4 s |
| Requests over 50 ms, of about 660 | 98 | 82 |
| Request p99, which are lookups of old rows | 584 ms | 688 ms |

The dashboard, at `--scale 0.3 --time-scale 0.25`, both binaries side by side on 8 busy cores, one run:
its request p99 went from 55 to 51 ms, and with `--cold-cache` from 142 to 96 ms.

## 8. Staleness with UUID keys

At 50 million rows it reached 13.4 s, and the 1.3 GB that each checkpoint rewrites got the blame. Timing
each open beside a trace showed two separate causes. Each figure is one run with two readers, on a busy machine.

**After a checkpoint, the replay missed serially.** The read hint arrives only with the writer's next
commit, and the longest open spent 12.7 s on misses that no hint covered. A checkpoint of up to 32,768
blocks now has a written hint, and reads of hinted index blocks count toward its budget (section 7). The
download then starts with the checkpoint, and is nearly over when the next commit arrives.

| A checkpoint every 7 commits | Before | After |
|---|---|---|
| The first open with a WAL after each of two checkpoints | 8.4 and 6.8 s | 2.9 s (one was in the run) |
| Misses until the next checkpoint | about 300 | 1 |
| Staleness, max | 13.4 s | 8.8 s |
| Request p99 | 7.7 s | 0.07 s |

The first run had a higher load, and a reader cache of 9 instead of 13 GiB, so it may also have missed
evicted blocks. The gain is an upper bound.

**With a full WAL, an open outlasts the commit interval, with no miss at all.** At DuckDB's own
checkpoint threshold, staleness still reached 13.4 s. The replay reads 9,800 index blocks, one at a time.

| `ATTACH` with a WAL of 10 MB | Seconds |
|---|---|
| Local file; 650,000 page faults for 2.6 GB of buffers | 3.1-4.6 |
| Mount, from the disk cache | 6.7-7.7 |
| Mount, from memory (`--memory-limit 40GiB`), beside a local 4.6 | 6.5-6.7 |
| Mount, without copying disk hits into the memory cache | 8.3-8.7 |
| The same with one FUSE thread | 6.1-6.5 |

DuckDB's allocator settings changed nothing. None of these gets an open below the 5 s between
commits, and one open after another leaves a reader two opens behind. The Python reader now starts the next
open beside one that has run for 3 s.

| WAL of 10-15 MB, opens of about 7.5 s | One at a time | Overlapping (prototype, product) |
|---|---|---|
| Staleness p50 | 8.2 s | 6.5, 5.4 s |
| Staleness p99 / max | 13.2 / 13.3 s | 9.4 / 9.5, 8.3 / 8.4 s |

It costs one more instance, 2.6 GB here, and about 1.5 cores instead of 1. On a machine without an idle
CPU, two opens would each take twice as long and leave the reader three opens behind, so it is off there.

Two of three later runs, each beside another benchmark, still reached 12.3 and 13.6 s, so the gain was
in doubt, and the code was a candidate for removal. Three alternating runs of `uuid-ingest` on an idle machine, two
copies in each, at `b292141` with and without the overlap, settled it:

| | One at a time | Overlapping |
|---|---|---|
| Staleness p50 | 4.1-6.9 s | 2.9-3.5 s |
| Staleness p99 | 10.8-12.9 s | 6.5-7.1 s |
| Staleness max | 12.1-13.6 s | 7.4-8.4 s |
| Slowest request | 140-5,482 ms | 32-39 ms |
| CPU time of a run | 2,161-2,565 s | 2,413-2,529 s |

## 9. What remains of a cold scan

A trace of Q3 on a busy machine, in which DuckDB waits for each step before it asks for the next:

| Ends at | Step | Serial round trips |
|---|---|---|
| 0.30 s | Mount: manifest, lease, manifest. Beside the last two: index table, then header and metadata | 3 |
| 0.48 s | Instance and attach, with no miss | 0 |
| 0.66 s | The join's first build side | 1 |
| 1.06 s | Its second | 2 |
| 1.82 s | `lineitem`: 700 requests, about 200 at a time | 4 |

Both chains of the open have three steps, so shortening one gains nothing. Two steps would need a lease
on version 0 beside the first read, which stalls collection, and chunk locations in the hints, which is a
new format. That would save about 0.1 s of the 0.5 s by which the target is missed, and was not built.

The rest is the depth of DuckDB's read-ahead. Mount, attach and query, three runs each:

| `read_ahead_depth`, `async_threads` | Q3 | Q6 |
|---|---|---|
| 64, 256 (the default) | 1.55-1.62 s | 1.08-1.30 s |
| 128, 256 | 1.33-1.54 s | 0.92-1.12 s |
| 256, 512 | 1.31-1.40 s | 0.81-0.92 s |
| Half of httpfs, from the quiet machine | 0.98 s | 0.69 s |

A depth of 256 requests the whole table at once, and still misses. It would also quadruple what a `LIMIT`
reads (section 5), so the default stays.

## 10. A scan beside the dashboards, through a small cache

With a 128 MiB cache, the one machine that also ran a long scan had a staleness of up to 13 s. The scan
replaces the cache every 2.5 s, and dashboards read their blocks again every 5 s, so each advance missed
them one at a time. A trace also showed 22 serial misses on adjacent index blocks that the budget of the
written hint had skipped. Commit `ae587b2` tried two remedies: each snapshot downloads again the hints that
clients read in the previous one, and three nearby misses download the skipped blocks around them.

Side by side on separate machines, each with 4 or 5 dashboard processes, for 95 to 190 s:

| Cache; scan | Staleness p99 without / with, s | Request p99 without / with, s |
|---|---|---|
| 2 GiB; none | 1.3 / 1.2 | 0.88 / 0.93 |
| 2 GiB; 90 MB/s | 2.5 / 2.4 | 1.7 / 1.5 |
| 512 MiB; 55 MB/s | 1.6 / 2.6 | 2.6 / 2.6 |
| 128 MiB; 50 MB/s | 13.4 / 13.0 | 47 / 44 |

Neither gained anything, and both were removed. At 128 MiB the dashboards' own data is evicted too, which
no hint covers. The cache must hold about 10 s of a scan's downloads; the default holds minutes. A
probationary queue in the disk cache would remove that limit, at the price of a second miss for any
working set above a quarter of the cache. It was not built.

## 11. A checkpoint that merges bulk-loaded row groups

One such checkpoint took 56 s on the fleet ([fleet.md](fleet.md)). To reproduce it: 4.15 million shipments with 1 KiB
documents, loaded in one transaction on 32 threads, then imported, then commits of 5,000 rows on a writer with an empty
cache. The sixth commit checkpoints, and DuckDB rewrites the last three row groups.

The trace shows one chain of serial reads. The 481 document blocks of one row group are spread over 4 GB of the file,
30 blocks apart at the median and 63 at the 99th percentile, because all threads allocated blocks in turn. 203 of the 480
gaps exceed the 32 chunks that continue a stream, so read-ahead did not start. Read-around fetched nearly every region of
those 4 GB, but each only after four misses in it, when about half of its reads were over.

The bytes were already being downloaded, so the fix is to download them earlier: a writer's stream continues across 128 chunks.

| Largest gap in a stream | That commit | Downloaded |
|---|---|---|
| 32, as on a reader | 33.4, 33.7, 33.9 s | 4,160 MB |
| **128**, alternating with those runs | 11.4, 13.1, 13.4 s | 4,160 MB |
| 64, 128 and 256, one earlier run each | 11.1, 11.2 and 11.2 s | 4,160 MB |

64 is enough for this load, and 128 should cover one on 64 threads. Readers keep 32, so dashboards and scans are unchanged.
The writer's other reads did not change in one `--quick` run of each: the first commit of `cold-start` took 1.36 and 1.34 s with 97
requests both times, and `uuid-ingest` had a commit p99 of 840 and 825 ms.

The download is still 11 times the 3 row groups, so a slow link gains nothing. Avoiding that needs the list of the row group's
blocks, which only a parser of DuckDB's column metadata has. It was not built.
