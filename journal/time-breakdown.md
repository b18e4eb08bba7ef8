# Where the time goes at 20,000 requests a second

The target is 20,000 requests a second on 30 machines of 4 cores, at a p99 of 70 ms, with a commit of 10,000 rows each second.

**It is missed.** The fleet saturates at 17,700 a second. A p99 of 70 ms held at 3,000, and in two of seven intervals at 5,000. The machines are then
two thirds idle: the tail comes from the seconds after each checkpoint, and from machines whose host takes their cores away. No promise was violated.

## What one machine showed

[The runner](../tools/fleet/README.md#tenant-traffic) ran with up to six daemons as processes, on 20 cores with a load average of 150 to 230 from other work.
Its latencies there mean nothing. Its CPU times do, to about 10%.

- A run through all faults had no violation in 53,072 requests, and its 728 sampled answers were right.
- A request takes 3.9 to 4.8 ms of a reader's CPU time, with 48 million orders. 120 cores then give at most 25,000 to 31,000 a second, with none left for the daemons and the network.
- The profile is flat: DuckDB 42%, libc 18% (mostly `malloc`), the extension 16%, the kernel 12% and Python 9%. No function has 4%.
- `threads` of 1, 2 and 4 gave 4.3, 4.4 and 3.9 ms, side by side. With 2, a preloaded jemalloc or mimalloc gave 3.7 and 3.8 ms. Only the host can choose those.
- The requests after a checkpoint took no more CPU time than the others, so I expected checkpoints to be harmless. That was wrong: the work is in other threads.

## The question for real machines

**Do the throughput and the p99 hold when the peers, the store and 100 GB are across a network, and through faults at that rate?** One machine has neither 120 cores,
nor links, nor machines of different speeds. A smaller fleet would not answer it either: with caches of a seventh, two copies of the data need 19 machines, and
20 must remain after the loss of a third. So the run has 30 readers, six shards, a writer, a standby and a recorder.

## The run

One run of 30 minutes, on virtual machines with AMD EPYC (Zen 3) cores, whose speeds differ by up to twice. Their network is a tunnel that uses their cores.
The store has the realistic profile. The database has 99.1 GB, of which 48 million orders take 0.5, and each reader's cache has 14 GB. A reader machine has four Python
processes with four connections each, and two machines also run queries of 20 minutes. The build is `12b7a06` with link-time optimization. For the last 10 minutes the
daemons had the fix of section 1.

Every answer to the 11.7 million requests was checked for its snapshot's order, age and author, with no violation and no error. Stock DuckDB gave the same rows for
all 58,186 sampled answers: 0.5% of the requests, and every statement of the long queries.

The nine dashboard panels read only the last month, which every machine caches. Only the receipts, one request in 21, and the long queries need the peers.

## The table

Times in the third column are those of half of the machines, of 90%, and of the last. Shares are means of the kernel's CPU counters, over the machines and the whole phase.
"Sending" is the tunnel, the VM's own processes and the emulator's router. A second load of 20 GB shared the shards for the first 2 minutes of the load.

| Phase | The limit, and how it was counted | Measured | Where the machines' time went | Why the last were last |
|---|---|---|---|---|
| Load of 99 GB, on one machine of 8 cores | 164 s: its CPU time over its cores. The link's limit is unknown | 284 s | DuckDB 30%, the daemon 15%, sending 11%; 42% idle, with the disk 43% busy | One machine. Generating, uploading and checkpointing a batch overlap little (inferred from the idle share) |
| Cold open | About 0.2 s: a few round trips to the store (estimated) | 2.6; 3.5; 3.8 s | Not resolved by samples 2 s apart | Not traced. All 120 processes start at once |
| Preload of 6.5 GB each, at 2,000 requests a second | About 40 s: its CPU time over 4 cores | 74; 83; 86 s | The daemon 19%, readers 16%, sending 13%; 47% idle, with the disk 4% busy | A slower machine: the last was the third slowest in a Python loop. A daemon also waits for each batch of 64 MiB before it starts the next |
| Until the p99 stays under 70 ms | The preload | 70; 95; 100 s | The same | More work: the last ran a long query |
| A commit's way to the readers, at 5,000 | About 0.05 s: a conditional GET, a GET and the replay | Median commit: 0.24; 0.28; 0.52 s. Slowest: 1.3; 1.6; 2.8 s | Waiting for the next poll (inferred). Advancing takes 2.3% of the cores | The slowest commits follow a checkpoint, which readers open first |
| Requests at 5,000 | See below | p50 4.6 ms; p99 55 ms. The machines' p99: 36; 83; 505 ms | Readers 26%, the daemon 5%, sending 1.5% (4 MB/s); 66% idle, with the disk 1% busy | More work: the two with long queries had 36% of the slowest 1%. 86% of it followed a checkpoint |
| Requests at saturation | See below | 17,745 a second. The machines' CPU use: 96; 98; 99% | Readers 83%, the daemon 7%, sending 3% (9 MB/s), stolen 2%; 6% idle | Computing |
| Until the p99 stays under 300 ms, after throttling | 0 | 0; 30; 60 s | As at 5,000, and 4% stolen | A slower machine: its host took cores away (section 4) |
| The same after a checkpoint of 8,000 blocks, which takes 11 s | 0 | 20; 20; 30 s | Readers 31%, the daemon 9%; 53% idle | That machine again. The others were slow for 10 s after the checkpoint |
| The same after the writer's freeze; its death | 0 | 0; 15; 55 s, and 0; 15; 35 s | As at 5,000 | That machine again |
| The same after the loss of 10 machines | 0: the other 20 are half idle | 175; 190; 190 s, and still slow at the end | From 120 s: readers 45%, the daemon 20%, sending 14%, stolen 7%; 13% idle | Section 3 |

The writer used 2% of its cores, and the shards 1 to 3%, also at saturation.

**The limit of a request.** A request selects 12,000 rows on average: 6.2 days of 222,000 orders, of which a Zipf tenant has 0.87%. At about 8 ns for reading and aggregating a row, that is 0.1 ms
(calculated). With DuckDB planning and running each statement, the floor is the cheapest panel, 1.0 to 1.4 ms on the faster development machine. **The fleet needs 6.4 ms,** so it is not within twice either limit.

| CPU time of an answer at saturation | ms |
|---|---|
| The request's thread, up to its rows | 3.6 |
| That thread afterwards: closing the cursor, and the load generator | 0.6 |
| DuckDB's worker threads | 1.1 |
| Advancing | 0.2 |
| The daemon | 0.45 |
| The tunnel, the kernel's threads and stolen time | 0.4 |

**Single requests,** as means in ms. The last column includes waits for the daemon that were no cache miss.

| Rate | Requests | Latency | Queued | Computing | Waiting for a core | For a peer or the store | For the snapshot | For threads, locks or the daemon |
|---|---|---|---|---|---|---|---|---|
| 3,000 | Typical (p45 to p55) | 4.8 | 0.2 | 4.4 | 0.1 | 0 | 0.1 | 0 |
| | Slowest 1% | 106 | 5 | 9 | 18 | 16 | 1 | 57 |
| 5,000 | Typical | 4.6 | 0.2 | 4.1 | 0.1 | 0 | 0.1 | 0 |
| | Slowest 1% | 191 | 73 | 7 | 39 | 12 | 4 | 56 |
| 10,000 | Typical | 5.7 | 0.5 | 4.5 | 0.5 | 0 | 0.2 | 0.1 |
| | Slowest 1% | 686 | 617 | 5 | 28 | 3 | 4 | 29 |
| 6,000, with the fix | Typical | 4.5 | 0.3 | 3.9 | 0.1 | 0 | 0.1 | 0 |
| | Slowest 1% | 206 | 126 | 7 | 46 | 2 | 6 | 19 |

## Every rate

Each row is one interval of 30 to 140 s, with one to five checkpoints. Weights follow the machines' CPU use, measured once. "Undisturbed" keeps only the requests
around which the host stole under 3% of the machine's cores, 72 to 91% of them, from a sample of 12%. A request that has queued for 3 s is dropped.

| Build | Shares | Rate | p50; p99, ms | The median machine's p99 | Undisturbed p99 | The same 1.25 to 5 s after a checkpoint; otherwise |
|---|---|---|---|---|---|---|
| Before | Equal | 3,000 | 4.8; **35** | 31 | 31 | 129; 23 |
| | | 5,000 | 4.6; **55** | 36 | 44 | 270; 23 |
| | | 7,000 | 4.8; 136 | 98 | 112 | 287; 27 |
| | | 10,000 | 5.7; 517 | 236 | 458 | 804; 108 |
| | | 14,000: 0.9% dropped | 11; 3,020 | 1,399 | 3,010 | |
| | | 20,000: 17,745 answered | 1,187; 3,066 | 2,860 | 3,057 | |
| | | 6,000: 0.4% dropped | 5.3; 3,002 | 64 | 80 | 300; 27 |
| | Weighted | 6,000 | 5.1; 109 | 76 | 79 | 224; 26 |
| With the fix | Weighted | 6,000 | 4.5; 84 | 32 | 33 | 86; 23 |
| | | 8,000 | 5.1; 524 | 70 | 124 | 565; 33 |
| | | 10,000 | 5.6; 1,231 | 395 | 1,312 | 1,712; 1,129 |
| | Weighted every 5 s | 8,000 | 5.1; 185 | 152 | 161 | 294; 30 |
| | | 10,000 | 5.8; 431 | 300 | 422 | 642; 80 |
| | Equal | 5,000 | 5.7; 121 | 52 | 50 | 186; 25 |

Five more intervals at 5,000, of 14 to 31 s between the faults, had p99s of 52, 97, 103, 167 and 265 ms. A profiler ran on one machine for 30 s at 7,000 and at 6,000 with equal shares.

## Faults

They ran before the fix, with weights, and at 5,000 requests a second instead of 10,000, which already missed 300 ms without a fault. Each row includes the 15 s after the fault.

| Fault | p99, ms (target 300) | Staleness p99; max, s | Longest gap between commits, s |
|---|---|---|---|
| 30% of the store's requests throttled for 40 s | 110 | 1.4; 5.5 | 1.4 |
| A checkpoint of 8,000 blocks | 468: **missed** | 5.5; 11.9 | 11.1 |
| The writer frozen for 40 s in such a checkpoint | 131 | 1.4; 4.2 | 9.1 |
| The writer's machine dies | 192 | 2.7; 4.9 | 8.2 |
| 10 of the 30 machines are lost, for 196 s | 3,101: **missed**, with 2.7% dropped | 1.4; 3.3 | 1.1 |

Both queries of 20 minutes ran through all of them, and through a collection each minute on a volume without history. The bucket grew from 98.6 to 102.5 GB.
Without faults, a batch was committed within 0.2 to 0.4 s, and the staleness p99 was under 1.9 s, apart from the 7 s after the overload. The lost machines' requests moved to the others after 2 s; those in between are not counted.

## 1. A checkpoint stalled the daemon's reads (fixed)

DuckDB checkpoints every 27 s here. From 1.6 s after each, reads of receipts on the *old* snapshot waited for the daemon for up to 1 s, mostly without a miss.

Each reader process asks for the digests of the file's last 16,384 blocks when it opens a checkpoint. Each lookup decoded a page of 32 entries in every candidate table, and
none yielded. The four processes of a machine ask at once, and its daemon has four threads. That was 29% of the daemon's CPU time. On one machine, it was lost in the noise.

Adjacent lookups now share the last decoded page of each table, and a digest yields after 1,024 lookups. The two were measured together, in one interval each, at 6,000 with the same weights:

| | Before | After |
|---|---|---|
| p99 of a receipt's execution after a checkpoint, on undisturbed machines | 668 ms | 109 ms |
| The median machine's p99 | 76 ms | 32 ms |
| The fleet's p99 | 109 ms | 84 ms |
| The median daemon's cores | 0.175 | 0.122 |
| Staleness p99 | 1.1 s | 0.4 s |

The first row was 109 to 168 ms in all six intervals afterwards, and 362 to 726 ms in all eight before, from 3,000 to 20,000 a second. The p99 of the fleet gained much less, because of sections 2 and 4.

Wrong guesses: the selection of a peer's share, which does the same lookups but was 9%; the wait for a checkpoint's owners; and `malloc_trim`, which nothing calls.

## 2. Opening a checkpoint saturates every machine at once

A profile of one machine at 7,000 shows all four cores busy for 2 s. Beside the daemon's 1.5 s, the four advance threads took 0.9 s, and DuckDB's workers 1.2 s more than usual,
presumably to rebuild the equality indexes of the rewritten columns: six changes of old rows in each commit rewrite about a third of the row groups. A trace also had requests
blocked for 100 to 235 ms on two locks, one of which has the address of a glibc arena's. Those 2 s are 7% of the time, so they decide the p99. Outside them, the undisturbed p99 is about 30 ms up to 8,000 a second.

Not tried: opening a checkpoint in one process of a machine at a time, rebuilding at a low priority, sharing the indexes between processes, and a larger `checkpoint_threshold`.

## 3. The preload after a loss takes the cores

| Seconds after the loss | p50; p99, ms | The median machine's p99 | Its CPU use | Received, MB/s |
|---|---|---|---|---|
| 0 to 30 | 5.4; 289 | 117 | 46% | 5 |
| 30 to 120 | 5.2; 1,554 | 101 | 47% | 5 |
| 120 to 150 | 601; 3,136 | 3,030 | 86% | 65 |
| 150 to 194 | 280; 3,171 | 3,102 | 74% | 45 |

The loss itself is cheap: 40 chunks a second come from the store. The second row's tail is one machine of section 4. After two minutes the others take over the lost shares, 3.3 GB each,
as fast as they can. That takes a third of their cores, with the tunnel, and requests do not have priority over it. **The repair costs far more than the fault.**
The preload should slow down while the machine's cores are contended. A fixed pause would also make a cold start several times longer, and neither could be measured in this run, so it is unchanged.

## 4. One slow machine is the fleet's p99

A machine has 3% of the requests, so the fleet's p99 is about the p70 of its worst machine. In windows of 10 s of one machine, at 3,000 to 8,000 a second:

| Stolen by the host | Windows | Their median p99, ms | Share with a p99 over 1 s |
|---|---|---|---|
| Under 1% | 1,635 | 28 | 0.1% |
| 1 to 6% | 517 | 44 to 51 | 0.2% |
| 6 to 12% | 130 | 56 | 0.8% |
| Over 12% | 128 | 251 | 12% |

Two machines each lost 27 to 45% of their cores for a minute or more, and queued for 3 s. Static weights cannot follow that. New weights every 5 s cut the p99 at 8,000 from 524 to 185 ms, but doubled
the median machine's, probably because they also follow the checkpoints' bursts. A balancer that picks the shortest queue for each request, or repeats a slow one, should do better. The runner has none, and pailfs is not that layer.

## 5. A large checkpoint nearly uses up the 15 s

After the checkpoint of 8,000 blocks, the writer committed its backlog of ten batches at once. The median machine was 5 s behind at worst, and the one with 45% of its cores stolen 11.9 s.
The cause of the 5 s was not traced, and this did not run again with the fix.

## What stands in the way

| Of | Obstacle | Measurement |
|---|---|---|
| 20,000 at any latency | 6.4 ms of CPU time, mostly DuckDB's cost for each statement | 120 cores give 17,745 a second, and no function has 4% of the profile. At the 65% use that a p99 of 70 ms might allow, the target needs 3.9 ms |
| 8,000 to 10,000 at 70 ms | Checkpoints (section 2) | At 8,000, the undisturbed p99 is 565 ms after one, and 33 ms otherwise |
| 6,000 at 70 ms | Slow machines (section 4) | 84 ms, and 33 ms undisturbed |
| 300 ms after a loss | The preload (section 3) | 289 ms before it, and 3,136 ms during it |

## Zinfandel's 400 readers

`scripts/fleet` then ran on the same machines for 288 s, with the fix: 60 daemons, two on each machine, 20 GB with caches of 1.4 GB, and 394 requests a second. The faults were 30 s with half of the
requests throttled, the large checkpoint, and the writer's freeze.

It checked 113,238 answers, with no violation and no error. The warm p50 was 8.8 ms and the p99 54 ms. Staleness had a p99 of 0.7 s and a maximum of 3.2 s.

- One of its two scans took 258 s. The other had not ended when the machines were shut down: its peers had stopped, and it was reading from the store at about 11 MB/s. Its answer is unchecked.
- Requests cost $152 a month, against a target of $150.
- The run is too short for the other targets that it missed. The commit ratio of 2.4 has a baseline of two commits, and the growth of the bucket (1.21) and of the daemons' memory (about 2, to 824 MiB) spans the warm-up and the large checkpoint.

## The questions for the next two runs

1. **Where does the time go at full size on `157215db`?** Most figures above predate the fix of section 1, and many bug fixes have followed. The same 30 readers answer it, without the writer's faults.
2. **Does the fleet's p99 follow the gains on one machine?** One run of the final code answers it, alternately with `157215db` on the same machines.

## The table of `157215db`

One run of 18 minutes with the same data, load and roles, and equal shares. The hosts were far more contended than in the first run: they stole 11 to 15% of the readers' cores, and over 12% for a third of the requests.

| Phase | Limit | Measured: 50%; 90%; last machine | Where the time went | Why the last were last |
|---|---|---|---|---|
| Load of 99 GB | 152 s of CPU time on 8 cores | 301 s | DuckDB 28%, the daemon 11%, sending 12%, stolen 9%; 41% idle | One machine |
| Cold open | 0.2 s | 1.9; 2.9; 4.5 s | Not resolved | A slower machine |
| Preload, at 2,000 requests a second | About 40 s | 95; 124; 207 s | Readers 15%, the daemon 14%, sending 11%, stolen 13%; 48% idle | Its host took its cores |
| Requests at 5,000 | 0.1 ms | p50 5.7 ms. Machines' p99: 60; 224; 715 ms | Readers 28%, the daemon 2.5%, stolen 12%; 57% idle | 78% of the slowest 1% followed a checkpoint, and three machines had 67% |
| Requests at 8,000 | | p50 6.3 ms. 167; 2,313; 3,185 ms | Readers 39%, the daemon 3%, stolen 15%; 43% idle | Two machines, which their hosts saturated, had 99% |
| Requests at 12,000 | | p50 9.0 ms. 448; 3,064; 3,171 ms | Readers 53%, the daemon 4%, stolen 11%; 31% idle | Likewise, three had 94% |
| Saturation | | 18,297 a second | Readers 74%, the daemon 5%, stolen 6%; 14% idle | Computing |
| A checkpoint of 8,000 blocks | About 2 s | No commit for 22.9 s. p99 369 ms; staleness 5.5 s | The writer: computing 21%, stolen 22%; 55% idle | It waits for the daemon's reply to each block |
| Ten machines lost, at 5,000 | 0 | 1,152; 3,107; 3,244 ms | Readers 39%, the daemon 6%, sending 4%, stolen 9%; 42% idle, over 217 s | The preload from 120 s on, and the hosts |

On machines that lost under 3% to their hosts, the p99 in the 5 s after a checkpoint was 47 to 127 ms at 5,000 a second, against 22 to 31 ms otherwise, and 300 against 31 ms at 8,000.
