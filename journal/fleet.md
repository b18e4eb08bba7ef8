# 400 readers on 60 machines

Until this run, every test had one machine and a store without a shared link. All four bottlenecks
below come from what that hides: bytes through a finite link, multiplied by 60 mounts. None was in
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
of 13 to 20 MB. Commit `8ff7493` limits the hint by what was read; no fleet has run it.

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
`8ff7493` returns to direct I/O; no fleet has run it.

## Open

- Three minutes into the second run, staleness p99 reached 8.6 s after a checkpoint of only 13 MB.
  The mounts downloaded 4.6 GB in the next 10 s. The clocks were stepped at the end of those 10 s, but
  the same steps showed nothing in the first run.
- The ratio of commit p99s is 0.27, and means nothing: one checkpoint of 462 MB fell into the phase
  without readers. The report now also gives the ratio without checkpoints, which is 2.6.
- The cold start was limited by the store's link before it could reach the request limit.
