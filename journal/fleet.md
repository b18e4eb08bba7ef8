# 400 readers on 60 machines

Until this run, every test had one machine and a store without a shared link. The first four
bottlenecks come from what that hides: bytes through a finite link, multiplied by 60 mounts. None was in
the manifest or lease protocol, where we had expected them. `docs/performance.md` at `2460cd4` has
the figures of that time, and [fleet-full-size.md](fleet-full-size.md) has the later runs. Each number here is from one run.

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
[allocator.md](allocator.md) later reversed this decision.

## 9. The fifth attempt on one machine completed

Three changes to the harness, made together, so none has a gain of its own: each mount gets 4 CPUs
(bottleneck 8), its readers are forked and share their modules, and they have a lower priority than the
store and the writer. The role processes had each been in a session of their own, in which the scheduler's
autogroup gave the emulator the weight of one reader machine. The rate is 0.1 requests a second.

| | Third attempt | Fifth |
|---|---|---|
| Lasted | 11 minutes | 31 minutes, with every fault |
| Available memory, min | 0 | 16.8 GB |
| Mount, private memory | 236 MiB | 107 MiB |
| Machine CPU | 91% | 82% |
| Request p50 / p99 | 89 ms / 6.2 s | 139 ms / 3.1 s |
| Staleness p99 | 12.3 s | 7.9 s |

Half of the CPU time was in the kernel. Page faults took 21% of the machine and `madvise` 15%: each DuckDB
instance returns its memory when it closes, and the next one faults it in again, 400 times a commit.

## 10. A cache of 128 MiB, and not the CPU, made the tail

With a load average of 110, the CPU was the obvious cause of the missed latency, and we nearly reported
that. A control with 42 readers on the same data had a median of 49 ms instead of 139 ms, and **the same
tail**. Side by side, 14 readers each, 200 s, about 280 requests for each row:

| Disk cache | `--memory-limit` | Request p99 | Staleness p99 |
|---|---|---|---|
| 128 MiB | 96 MiB | 2.3 s | 9.9 s |
| 128 MiB | 1 GiB, of which 256 MiB cache chunks | 1.3 s | 10.2 s |
| 512 MiB | 96 MiB | 1.0 s | 0.7 s |
| 2 GiB | 96 MiB | 1.2 s | 0.7 s |
| 2 GiB | 1 GiB | 1.1 s | 0.8 s |

A trace of the first row showed 20 to 80 misses in most advances, on metadata blocks at the start of the
file that had not changed. An open reads about 200 blocks, each checkpoint brings about 150 more, and the
cache holds under 500. It is a matter of capacity, and the default cache is 160 times larger, so nothing
was changed. 60 caches of 512 MiB would have needed 22 GiB more than the machine had free.

## 11. A checkpoint of 56 s after the initial load

The third checkpoint of the writer merged the load's last row groups. It missed 12 blocks a second, while
its mount downloaded 140 MB/s, over 7 GB in all. The probable cause is that of bottleneck 6: the blocks are too
far apart for a stream, and read-around fetches a region of 64 MiB as the reads leave it. Later
checkpoints took at most 15 s. Following such a stride would still download 30 to 50 times what is read, so it was left
at first. [A trace](prefetch.md#11-a-checkpoint-that-merges-bulk-loaded-row-groups) then confirmed the cause, and the writer now follows it.

This commit is the p99 without readers, which makes the ratio of 0.06 meaningless. The ratio without
checkpoints, 1.17, is the one to read.

## 12. A review of the slots

Found by reading, each now with a test. A reader held its slot while it waited out a large WAL, for up to
80 s. The others would time out, wait without a slot, and then all open at once. It now takes the slot
afterwards. An unusable slot directory failed every advance, and is now ignored. The run on one machine
predates both changes, and met neither case.

A child that was forked during an advance kept that slot locked if its parent was then killed. The same
held for the lock under which a shared mount starts, which has no timeout. A child now closes the descriptors of
all of the package's locks. POSIX record locks are not inherited, but do not exclude the readers of one
process from each other, and cannot lock a directory exclusively.

## The third run on 60 machines

![60 machines: staleness, latency, bucket size, memory and CPU through the faults](fleet-timeline.png)

## With killed daemons, at `0b5ce50`

One run of `scripts/fleet local`, on 32 cores with a load average of 60 to 85 from other work: 60 daemons, 320 readers, 2.3 GB, caches
of 128 MiB, and two queries of 20 minutes. The faults were 40 s of throttling, a checkpoint of 8,000 blocks, a pause of the store for 40 s,
and a writer frozen for 40 s in such a checkpoint. Meanwhile a reader's daemon got SIGKILL every 30 s, 26 in all, and those of the
two long queries twice.

It checked 40,640 answers, with no violation and no reader error. With the store reachable, the staleness was at most 7.8 s. The
frozen writer left 11.5 s between commits. The request p99 of 716 ms missed its target, and says little on that machine.
