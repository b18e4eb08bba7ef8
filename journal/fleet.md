# 400 readers on 60 machines

Until this run, every test had one machine and a store without a shared link. The first four
bottlenecks come from what that hides: bytes through a finite link, multiplied by 60 mounts. None was in
the manifest or lease protocol, where we had expected them. [docs/scale.md](../docs/scale.md) has
the current figures. Each number here is from one run.

## The harness

**Where the histories live.** A file on each machine loses the writer's last `commit_start` with the
machine, and the checker would then report a commit that nobody sent. Each process therefore streams
its records over TCP to the store's machine. The same connection gives each process its clock
offset, so clock steps need no handling. The cost: after a partition, TCP's backoff delays that
machine's records and samples by up to a minute.

**Checking time.** The check of 284,000 answers takes over 2 CPU-minutes. It is split by reader
process into 8 parts, and each part also gets the earliest answer from each commit.

**Two cores are not enough for 7 readers.** In a rehearsal, side by side over 60 s:

| Reader machine | CPU, p50 | Staleness, p99 | `regional_summary`, p50 |
|---|---|---|---|
| 2 cores | 59% | 3.0 s | 42 ms |
| 4 cores | 19% | 1.5 s | 13 ms |

Most of it is not queries. While no commit arrived, a 4-core machine fell from about 30% to 8%. Each
process opens each snapshot for itself, and all 7 do so in the same second.

**A mistake in the report.** It first left out every request that overlapped a fault. Requests that
stalled for 5 minutes (bottleneck 3) reached the next fault, and vanished from a p99 of 955 ms. A
request now belongs to a fault only if it arrived during it.

## 1. Hedging on a full link

The first load, from a second machine, ran at 55 MB/s over a link that carries 100 MB/s. The store
counted 2,020 PUTs for 938 objects. [congestion.md](congestion.md) has the cause and the fix.

## 2. Every mount prefetched a whole checkpoint

Staleness was 2.0 to 2.7 s at worst after most commits, but its p99 was 4.5 s. Grouping it by commit
pointed to one checkpoint, in which DuckDB had merged the newest row groups and written 54 MB, mostly
documents that no dashboard reads. All 60 mounts followed the `written` hint: 5.6 GB in 10 s. The
round trip to the store's machine rose from 3 ms to 100-550 ms, and the next WALs queued behind it.

A hint of over 128 chunks now needs evidence that the previous one was read. The same checkpoint of
the same data, before and after:

| | Machines with staleness over 3 s | Staleness, max |
|---|---|---|
| Always follow | 45 | 13.4 s |
| Follow on evidence | 12 | 8.3 s |

That is not the whole gain that it should be: an ordinary machine still downloaded 74 MB in those
10 s. The likely reason is that the previous, small checkpoint had been read, which counts as
evidence for a list of any length. Five checkpoints of 57 to 391 MB in the second run were each
followed by 4.2 to 6.1 GB in 10 s, and a staleness p99 of 3.4 to 8.1 s, against about 2 s after those
of 13 to 20 MB. Commit `8ff7493` limits the hint by what was read, and
[prefetch.md](prefetch.md) has four more causes that a trace showed later.

Before the change, one machine's warm-ups also took 13.2 s with an idle link. That was not traced.

## 3. A WAL of 2 GB stopped every reader for 5 minutes

We meant to write 8,000 blocks in a checkpoint, and turned off optimistic writes to keep the rows in
memory until then. We assumed that DuckDB would skip the WAL. It synced 2 GB of WAL, at 45-54 MB/s,
and checkpointed 40 s later. All readers had begun to replay it, through a link of about 0.8 GB/s for
60 mounts. No request was answered for 280 to 350 s, and one commit took 54 s. No answer was wrong,
and none was stale, because the requests waited.

[python-client.md](python-client.md) has the mitigation. The harness now updates one value in each
row group with both checkpoint thresholds at 0, which leaves a WAL of 94 bytes. So the fleet has not
exercised the mitigation.

A wrong guess: the mounts' polls were up to 14 s old during the stall, and we took that for
starvation. Most were 10 s or less, which is the interval of a mount that has seen no client for
30 s; the readers were inside `ATTACH`.

## 4. The kernel's read-ahead on Linux 6.18

In both runs, 2 of the 60 machines were slow after checkpoints. We suspected their CPU, their
route and the disk cache; all three were normal. In the second run they were the only two with Linux
6.18 instead of 7.3.

| Kernel | Misses in 3 minutes | Downloaded | First open | FUSE reads of one block (KiB) |
|---|---|---|---|---|
| 7.3 | about 970 | 460 MB | 4 s | 256 |
| 6.18 | 1,860 and 2,036 | 780 MB | 8 s | 128, 116, then 128 from offset 244 |

The last read ends 116 KiB inside the next block, so a block's tail waits for a chunk that nobody
requested. Snapshot files went through the page cache, which is what enables read-ahead. Commit
`8ff7493` returns to direct I/O.

## 5. The warm-up was most of a reader's CPU

[python-client.md](python-client.md#warming-up) has the figures: 380 ms for each advance, spent on the
metadata of the document column. With that and the prefetch changes, the third run on 60 machines had:

| | Second run | Third run |
|---|---|---|
| Staleness p99 outside faults | 4.2 s | 2.2 s |
| Reader machine CPU | 30% | 16% |
| Download, mean / peak | 180 / 1,061 MB/s | 111 / 765 MB/s |

The workload differs a little: each scanner runs one query, with 128 read threads. The ratio of commit
p99s had compared 159 commits with 59, and only the former followed a large checkpoint. Both phases now
have one.

## 6. A scan of documents at 3 to 12 MB/s

A rehearsal's scan of 8 GB had not ended after 10 minutes. A row group has 125 MB of documents. DuckDB
prefetches several, evicts them again under `memory_limit='512MiB'`, and then reads each block serially.
The blocks are up to 50 apart, as 32 threads loaded them, so the mount sees no stream. A scan of 4 GB
took 20 s with 16 GiB of DuckDB memory, and did not end in 30 s with 2 GiB or less. A mount's cache of
512 MiB or more absorbs the second read. The scanning machines now have their own cache size.

## 7. 400 readers on one machine ran out of memory

We estimated 100 MiB for a reader from an 8 GB database. At 102 GB it is 135 MiB, since every instance
reads 28 MB of metadata, and about 230 MiB while it advances. One thread, `memory_limit='80MiB'`, one
malloc arena and a fixed mmap threshold each saved under 5%. The readers had about 70 GiB.

| Attempt | Outcome |
|---|---|
| Every reader advances at once | Memory ran out 35 s after the start, at the first advances |
| At most 2 for each CPU, but any reader that is 8 s stale | 7 to 17 GiB stayed free. Stopped: after a store pause, all would be exempt at once |
| At most 2 for each CPU, with a timeout of 8 s (`open_slots.py`) | 11 minutes. Memory ran out after the 8,000-block checkpoint |
| The same, at 0.05 requests a second, so that half the readers are idle | 36 GiB free in steady state. The disk filled up, as the leases of the previous attempt protected 4 GB |

The limit is not a complete fix. The machine's CPU is saturated, so many readers reach the timeout,
and a stalled open keeps its memory.

The history of the third attempt includes three minutes of thrashing, in which the emulator itself
stalled for up to 33 s. No answer was wrong. 139 were over 15 s stale, all on seven mounts. Those that we
inspected had polls of 12 s or older, or failed requests, which the promise counts as an unreachable
store. One request failed, which was a bug: its process stalled for over 10 s between choosing a
version and opening it, and the mount had released that version. The reader now opens the newest one.

## 8. A mount's memory grew with its thread count

In that run, mounts with `--memory-limit 96MiB` grew from 188 to 258 MiB in 10 minutes. mimalloc gives
each thread a 4 MiB page for each size class from 84 to 512 KiB, and cached chunks keep those pages alive.
Private memory after 70 to 80 s, side by side, with 2 readers on 2 GB:

| | MiB |
|---|---|
| 32 CPUs | 151-165 |
| 4 CPUs | 86 |
| Freed memory purged at once | 130 |
| No retained full pages | 177 |
| Collection 100 times as often | 154 |
| Built with `MI_ENABLE_LARGE_PAGES=0` | 91, with the same CPU time |

That build synced 8,000 blocks in 1.56 and 1.60 s, against 1.43, 1.47 and 1.53 s, alternately. Its
effect on reads was not timed. The excess is bounded by the thread count, and small beside the default
limit of 1 GiB, so the faster build stays. 60 mounts on one machine should each get 4 CPUs.

## Open

- No run of 100 GB has lasted 30 minutes, or reached the store pause and the takeover.
- The cold start is limited by the store's link before it reaches 5,500 reads a second.
