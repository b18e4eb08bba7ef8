# 100 GB, 400 readers and 60 machines at once

[The earlier runs](fleet.md) had either 60 machines with 28 GB, or 100 GB on one machine. One machine's disk and link held
the store. `docs/performance.md` has the current figures. Each number here is from one run, on virtual machines whose
processors differ by up to a factor of 2, and whose network is a tunnel that uses their cores (round trip: 3 ms).

## The store on several machines

| Question | Chosen | Rejected by reasoning, not built |
|---|---|---|
| Who picks the shard | A router on each client's machine, by the key's hash | One central router: its link is the old limit. HTTP redirects or a client that knows the shards: the product would have code for a test |
| Where latency and faults apply | On the shards. The router broadcasts control commands | In the routers: a paused request must survive its client's machine |
| Listings and bulk deletes | One shard applies faults and counts; the others get a bypass header | Faults on all: at 50% throttling, one listing in 256 would succeed on 8 shards |
| The read limit of 5,500 a second | On each shard | Divided among them: 60 machines that read one new object would be throttled where S3 would not. So a cold start can exceed one S3 prefix's rate, and did: 8,061 a second for 2 s |
| The store's clock | Each shard's own, within 41 ms of the recorder's | A time service: `Last-Modified` has whole seconds |

One loader of 8 cores wrote 100 GB in 9 to 11 minutes. 60% of that is the `INSERT`, at 87% CPU. Eight shards of 4 cores served 3.5 GB/s at the peak.

## 1. The two seconds after a checkpoint

The first run with peers was warm after 75 s, with a p50 of 14 ms and a p99 of 82 ms. DuckDB checkpoints every eighth commit here.
Half of the requests over 75 ms arrived within 2 s of one, on all four dashboards: the new replica was served before the daemon had its
blocks, and their owners did not have them either. [checkpoint-preload.md](checkpoint-preload.md) and [shared-cache.md](shared-cache.md) have the two changes.
They were measured together, on other machines, and the second build also has link-time optimization.

| From 90-100 s after the cold start to the first fault | First run | Second run |
|---|---|---|
| Request p50; p99 | 14; 82 ms | 13; 46 ms |
| p99 within 2 s of a checkpoint; 12 s or more after it | 429; 57 ms | 96; 44 ms |
| Peer misses for each checkpoint, in the fleet | 3,600 | 12 |
| Staleness p99; max | 0.9; 1.6 s | 0.9; 1.4 s |

What remains is lookups of old rows (p50 27 ms, against 10 ms for recent rows), and the two machines that scan (p99 115 to 139 ms).
A scan takes 130 MB/s from peers, and its machine is then at 75% CPU, a third of it in the tunnel.

## 2. A lost shard

At minute 17 of the first run, the provider took back a store machine, and an eighth of the objects with it. The report covers the time before:
400,257 answers, no violation and no error. Later runs have five shards of 8 cores, so that fewer machines can end a run.

## 3. A baseline that could not be compared

The first run's commit p99 was 1.39 times the baseline's, and 2.08 times without checkpoints. There were two causes, and neither was a warm reader.

- Both plain commits over 0.8 s fell into the cold start, when the shards were at 70 to 88% CPU and served 2.5 GB/s. The medians were 311 and 300 ms.
  The report now lists the warm-up's slowest commit separately.
- About every 120 commits, a checkpoint merges the new row groups and writes 125 MB, in 7 to 16 s. A baseline of 30 commits has none.
  The baseline is now a writer without readers on a second store of 100 GB, at the same time.

## 4. A partition between peers moves every share

After 30 s, each half of the fleet preloaded the other half's shares: 25 GB from the store, at 70% CPU for 10 s, with a p99 of 200 ms.
With a 60 s partition of ten machines, that raised the request cost from $125 to $185 a month, if such faults recurred every
12 minutes. The report has the cost with and without the faults.

## 5. Staleness of 13.8 s in a cold start

The second run's readers opened on a WAL of 13 MB, 10 s before a checkpoint. Half of them stayed on their first version for 10 s, while they
answered in 15 ms, at 33% CPU. Their daemons' polls were at most 4.6 s old. The first run had started just after a checkpoint, and had 4.6 s.

The warm-up of a replica now ends by the served version's staleness ([checkpoint-preload.md](checkpoint-preload.md#the-warm-up-has-a-staleness-limit-too)).
Later cold starts were timed to repeat the case: readers start 28 s after a writer's open, and its checkpoint follows within 10 s. The maximum was then 3.7 s with
peers, and 3.6 s twice without. No run had the old code with that timing, and the machines were others, so the change is the likely cause and not a proven one.

## The first complete runs

Five shards of 8 cores, readers of 4 cores and 16 GiB, and writers of 8 cores. Each run went through the whole schedule, on the same store, with a warm-up of 120 s.
The baseline writer had its own store, and the same large checkpoints.

| | Run 3 | Run 4 | Run 5 |
|---|---|---|---|
| Commit | `77c24d1` | `77c24d1` | `182ae13`, with the changes of sections 6 and 7 |
| Peers | yes | no | yes |
| Answers checked; violations; reader errors | 492,687; 0; 0 | 489,434; 0; 0 | 498,292; 0; 0 |
| Longest query | 854 s | 1,382 s | 1,199 s |
| Warm request p50; p99; max, ms | 10.9; 56; 573 | 10.8; 173; 3,098 | 11.5; 58; 503 |
| Warm p99 beside a scan | 84 ms | 294 ms | 77 ms |
| p99 with the cold start; of the whole run, ms | 76; 95 | 177; 276 | 83; 91 |
| p99 in the minute of: throttling; peer partition; reader loss, ms | 59; 142; 52 | 605; 175; 178 | 60; 130; 51 |
| The same: store pause; partition, s | 1.2; 25 | 36; 35 | 1.0; 7.0 |
| First answer in the cold start, p50; max | 2.3; 4.7 s | 2.2; 4.3 s | 2.3; 3.7 s |
| Staleness p99; max; max when warm, s | 0.92; 4.4; 2.0 | 0.87; 6.8; 4.0 | 0.91; 4.5; 2.0 |
| Commit p99 with readers; without, ms | 1,399; 1,252 | 3,182; 1,697 | 1,224; 1,001 |
| The same without checkpoints | 396; 402 | 390; 396 | 418; 352 |
| Gap between commits: writer freeze; writer loss | 10.0; 12.1 s | 8.5; 8.8 s | 10.3; 12.9 s |
| Large checkpoint | 14 s | 9.2 s | 9.4 s |
| Cost a month: outside faults; whole run | $146; $271 | $867; $824 | $143; $253 |
| Peak RSS of a reader; its daemon; a writer's daemon, MiB | 251; 468; 634 | 258; 955; 389 | 232; 481; 372 |
| Reader machine CPU, mean; p99 | 12; 75% | 9; 51% | 13; 75% |

- Run 3's scans waited for 600 s and read for 250 s, which is short of 20 minutes. Run 5's waited for 950 s.
- Run 4's scans ended 76 and 136 s after the other readers, and were added to its history. The script deleted the cache directory under both, which failed neither.
- Without peers, the two scanning machines sent about 600,000 of the 950,000 GETs.
- Run 4 was not repeated in full after the changes below.
- In run 5, the timeline has no sample of the writer for a minute after the store pause, so its state was neither `ok` nor `unreachable`. It kept committing. That was not traced.

## 6. A stalled connection, and no hedge left

In run 4, all readers of a scanning machine were 6.5 s behind, just after a slice of the scan had ended. The machine was at 3% CPU, its polls were 0.7 s old, and for 4 s
its daemon sent only polls. No read counted as a miss, and the next WAL was not prefetched. Both follow the chunk index's lookup, so we infer that one table's download had stalled.

**The stall is the network's.** Sampling `/proc/net/tcp` on the shards showed connections to the two scanning machines with five consecutive retransmissions, which take 6.2 s.
The shards retransmitted 0.2 to 0.3% of their segments.

**The missing hedge was ours.** `hedged_requests` did not move during the stall. The budget earns one hedge for 20 successes, so after a scan has used it, an idle daemon
earns one in 20 s. Each poll reply on an underused link now adds one. A unit test has the case. In the fleet it had occurred once above 5 s in 21 minutes, so the gain is not measured.

Wrong guesses: a stall of the disk cache after 5 GB of writes (the machine's I/O pressure totalled 2.7 s), and a lost wake-up in the download window.

## 7. Half of all requests throttled

With 503 for half of the requests, one download in 256 fails eight times in a row, and 60 machines send thousands in 40 s. A foreground request's backoff rose to 3 s.
It now stops at 1 s. A short run without peers had both changes, and the same fault twice:

| During 40 s of throttling, without peers | Before (run 4) | After |
|---|---|---|
| Slowest request | 13.8 s | 5.9; 4.7 s |
| Staleness, max | 6.8 s | 7.3; 5.2 s |

**Staleness did not improve, and misses its 5 s.** Both maxima followed a checkpoint, whose open needs a poll, a table and blocks in series, each with its own retries. That was not traced.
One scanning machine still ran the old daemon, and is omitted: it reached 7.9 s. Sending each retry twice would shorten the series, and would add load to a store that asks for less, so it was not built.

## 8. The commit p99 is the third-slowest checkpoint

A run has about 200 commits on each side. In run 4, the writer with readers had three checkpoints that merged row groups (3.2, 3.2 and 3.5 s), and the baseline had two (3.0 and 3.0 s).
So the ratio was 1.88, while that of the maxima was 1.14, and that without checkpoints 0.98. We take them for merges by their period of about 120 commits. [merge-limit.md](merge-limit.md) shortens those.

Run 5 has that limit, and no warm commit over 1.3 s. Its ratio was still 1.22. **The baseline's machine was faster:** a commit's statements before `COMMIT` took a median of
13 ms there, and 25 to 29 ms on the fleet's two writer machines. The median checkpoints took 0.92 s and 1.06 to 1.16 s. The store's machines were at 4% CPU. Swapping the
machines would separate the two effects, and was not done.

## 9. Threads and descriptors that rise, up to a bound

| Reported | Cause |
|---|---|
| A reader's daemon has 10 to 25 threads, and a writer's up to 29 | The disk cache starts up to 16 read threads and 4 write threads on demand, and stops idle ones. With the main thread and one worker for each core, the bounds are exactly 25 on 4 cores and 29 on 8 |
| About 1,010 descriptors with peers; 1,477 at the peak | Up to 8 idle connections to each of 59 peers, and as many from them. The daemon raises its soft limit to the hard one |
| The writer's descriptors grew 1.42 times in run 3, and 1.27 in run 5 | They alternate between 32 and 62, and the medians fell on different values |
| The writer's daemon grew 1.23 times in run 4, and 1.36 times in run 5 | In run 5 it is one step, from 220 to 372 MiB in the large checkpoint, with its threads from 15 to 29. The standby then had 341 MiB for 8 minutes. The limit is 1 GiB |

## 10. Run 6: the last cache changes

Four changes to the peers and one to the resident set had not run at this scale. Run 6 has them (`1e45001`, with link-time optimization), and went through the whole schedule with peers.
It differs from run 5 in its machines, a newly loaded store, and a standby of 4 cores. It had no baseline store, so its commit ratio is not measured.
`reader-0` and `reader-1` ran the scans.

| | Run 5 | Run 6 | Target |
|---|---|---|---|
| Answers checked; violations; reader errors | 498,292; 0; 0 | 493,982; 0; 0 | no violation or error |
| Longest query | 1,199 s | 1,242 s | |
| Warm request p50; p99; max, ms | 11.5; 58; 503 | 11.0; 57.5; 845 | 15; 75 |
| Warm p99 beside a scan | 77 ms | 94 ms | |
| p99 in the minute of: throttling; peer partition; reader loss, ms | 60; 130; 51 | 64; 136; 57 | 200 for the last |
| The same: store pause; partition, s | 1.0; 7.0 | 1.2; 12 | |
| First answer in the cold start, p50; max | 2.3; 3.7 s | 3.7; 7.7 s | |
| Download in the cold start | 1.0 GB/s | 2.8 GB/s | |
| Staleness p99; max; max when warm, s | 0.91; 4.5; 2.0 | 0.92; 5.7: **missed**; 2.4 | 1.5; 5 |
| Commit p99 with readers; the same without checkpoints, ms | 1,224; 418 | 1,108; 437 | |
| Gap between commits: writer freeze; writer loss | 10.3; 12.9 s | 8.9; 12.0 s | 15 for the last |
| Large checkpoint | 9.4 s | 21 s | |
| Cost a month: outside faults; whole run | $143; $253 | $154: **missed**; $270 | $150 for the first |
| Peak RSS of a reader; its daemon; a writer's daemon, MiB | 232; 481; 372 | 231; 512; 669 | |
| Growth of the writer's daemon: RSS; descriptors; threads | 1.36; 1.27; 1.47 | 1.75: **missed**; just over 1.2: **missed**; 1.0 | 1.2 |

The warm latency did not change. Each column is one run, so the other differences may come from the machines, and none was traced.

- **Staleness exceeded 5 s twice.** One machine reached 5.7 s during the throttling, after a checkpoint, as in section 7. Three machines reached 5.3 to 5.6 s, 8 s into the cold start,
  while their requests took up to 2.3 s.
- **The first answers took up to twice as long** as in runs 3 and 5. The cold start downloaded 2.8 GB/s, against 1.4 and 1.0.
- **The first writer's daemon** went from 266 to 669 MiB in the large checkpoint, and stayed there until it was fenced. The growth of 1.75 is the mean of its 2.5 and the standby's 1.0.
  Run 3, also the first on its store, had 634 MiB and a large checkpoint of 14 s.

## The metadata of 2 TB

Three machines of 4 cores with seven readers each, a commit every 5 s, and one reader of an open local database on a fourth machine.

| | `77c24d1`, 12 minutes | Run 5's build, 12 minutes | `77c24d1`, roughly ordered column, 8 minutes |
|---|---|---|---|
| Answers checked, all right; checkpoints | 15,087; 6 | 15,150; 6 | 10,147; 4 |
| Request p50; p99, ms | 7.8; 39 | 8.2; 46 | 21; 77 |
| The same on the local database | 134; 581 | 136; 620 | 132; 612 |
| Cores of a reader: advancing; in all | 0.0165; 0.031 | 0.0186; 0.033 | 0.0201 (target 0.02); 0.054 |
| Staleness p99; max, s | 0.9; 2.6 | 0.9; 3.7 | 1.2; 3.1 |
| Peak RSS, MiB; its growth | 916; 1.05 | 872; 1.03 | 1,219; 1.11 |

The data blocks of this table are shared between row groups, so the file has 1.1 GiB, and no run has had the downloads or the chunk index of 2 TB.

![Staleness, latency, bucket size, memory and CPU of the run with peers](fleet-full-size-timeline.png)
