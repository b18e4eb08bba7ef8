# A slow cache disk is one more source with a latency

## Problem

A timeout of 2 s applied to each read of the disk cache. A disk that took 500 ms never reached it, and one that took 10 s cost 2 s for
every block. Prefetch skips cached chunks, so those reads were also serial. Dashboards had a p99 of 24 to 28 s, and the state stayed `ok`.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Fault |
|---|---|
| A shorter timeout around the read | It counts the wait for a pool thread and for a CPU. A scan on a healthy disk queues 256 reads, and a paused process finds all of its reads late, so both would download what is cached. Tests that count requests would fail under load |
| Bypass after N consecutive timeouts | One short stall times out 16 concurrent reads at once, and a disk with some fast reads never trips |
| Only hedge | Each serial block still costs the hedge delay and a round trip, and nothing is prefetched |
| Only bypass | In an outage of the store, data that the slow disk has would be unreadable |
| **Sample the blocked time, hedge, bypass, and hedge back** | Chosen |

## Design

- A read from the page cache stays on the calling thread, without a timer. It gains one check of the bypass flag.
- While reads run in the pool, a task samples them every 20 ms. A sample counts only if the thread's state in `/proc` is not `R`. So a
  loaded CPU, the pool's queue and `SIGSTOP` count as nothing, or as one sample.
- The limit of a lone read is half the store's latency, from 50 to 400 ms. It is multiplied by the number of concurrent reads, up to 6,
  since a disk at its throughput limit is slow for each of them and still healthy. A read is hedged after 4 to 6 times the limit.
- 300 ms with an overdue read start a bypass. Each fast read, and the passing of time, reduce that sum.
- A bypassed cache reports a capacity of 0 and no content, so prefetch, the resident set and the peer share act as without a disk, and the
  memory cache gets the size that it has without one. Probes read a random entry past the page cache, and three fast ones end the bypass.
  Their interval doubles from 0.2 to 10 s if the disk is slow again within a minute.
- A download of a chunk that the disk has is hedged to the disk after 1 s, or at once if the store is unreachable.
- Slow writes never start a bypass, because writeback stalls them on healthy disks. After one timeout of 2 s, inserts no longer wait for
  the queue, until a write is fast.

## Measurements

A table of 12 million rows in about 200 MB, a commit of 5,000 rows each second, a store of 50 to 150 ms, and 600 open-loop range queries
at 20 a second with skewed keys. Every answer was checked. The daemon had 56 MiB and DuckDB 48 MB. The whole table was on the cache disk,
a FUSE file system whose delay began with the first request, so each run includes the detection. Old and new builds ran at the same time,
on 12 cores of a machine with a load average near 150. Trust only the ratios, which the injected latencies dominate.

| Cache disk | p99 before, ms | p99 after, ms | Median after, ms |
|---|---|---|---|
| None | 542, 546, 487 | 497, 478, 524 | 149 to 157 |
| 500 ms | 24,740, 24,744, 23,573 | 652, 897, 543 | 150 to 158 |
| 10 s | 28,181, 28,252, 28,459 | 813, 646, 1,041 | 158 |
| 100 ms (one run) | | 908 | 369 |
| 20 ms (one run) | | 147 | 72 |

The p99 is 1.0 to 1.99 times that of the same round and build without a disk cache, so the worst run only just meets the target of 2. It is the sixth slowest request, so it probably measures the
detection. The state was `ok` within 1.3 s after a delay of 500 ms ended, and within 10.3 s after one of 10 s, whose reads had to finish.
The disks of 20 and 100 ms stayed in use and caused no downloads.

Each part by itself, as far as the runs separate them: the hedge alone serves the requests before the bypass, whose maximum fell from 24 to
29 s to 0.8 to 1.3 s. The bypass brings the median to that without a disk cache. The parts were not built and timed separately.

Cached reads: the mean of the `disk` latency histogram over 1,500 serial random reads of a mount, in five alternating rounds. The
differences are within the noise of that machine. No read was downloaded.

| Path | Before, µs | After, µs |
|---|---|---|
| Page cache, on ext4 | 66, 75, 60, 62, 59 | 53, 55, 53, 68, 61 |
| Thread pool, on FUSE | 218, 169, 184, 309, 355 | 171, 181, 236, 305, 444 |

A busy disk: with 30 ms for each operation, 64 concurrent readers and a store without latency, reads took 121 ms with their queueing, and
none of 1,500 was downloaded.

## Costs

- A disk just below the limit stays in use, and its reads are not prefetched. At 100 ms the median was 2.4 times that without a disk cache.
- One stall of about 0.4 s during a read bypasses a healthy disk for at least 0.6 s.
- A daemon that starts on a slow disk still waits for it, to load the cache's index.
