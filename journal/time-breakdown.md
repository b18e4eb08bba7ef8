# Where the time goes at full size

The goal is 20,000 requests a second on 30 machines of 4 cores, at a p99 of 70 ms, with a commit of 10,000 rows each second. The next target is 12,000.

**Both are missed.** The fleet holds 70 ms at 8,000 a second while no machine is overloaded, and at 12,000 its p99 is then 111 ms. One machine that its host slows down decides the p99, and that happened in half of the intervals.
The fleet now answers all of 20,000 a second, at a p99 of 1.3 s. No promise was violated.

| | `157215db` | `70fceaca` | Target |
|---|---|---|---|
| p99 at 8,000 a second, in alternating intervals, ms | 65; 384; 96 | 38; 48; 2,972 | 70 |
| p99 at 12,000 | 354; 3,053; 728 | 111; 111; 3,042 | 70: **missed** |
| The median machine's p99 at 12,000 | 254; 203; 221 | 55; 44; 54 | |
| p99 after a checkpoint over the p99 otherwise, undisturbed, at 8,000 | 6.2; 12.9; 4.8 | 1.6; 2.1; one machine overloaded | 1.5: **missed** |
| The same at 12,000 | 12.5; 11.0; 17.6 | 4.7; 4.4; one machine overloaded | |
| CPU time of a request at 12,000, in the readers and the daemon, ms | 5.1; 5.6; 5.5 | 4.7; 4.8; 5.0 | 3.9 with everything: **missed** |
| Ten machines lost: the median machine's p99 during the repair, ms | 723 to 1,750, in the second run | 33 to 40 | |
| The fleet's p99 during that repair | Over 3,000 | 47 to 86 | 300 |
| The fleet's p99 over the whole loss | 3,055 | 3,038: one machine was overloaded until the repair began | 300: **missed** |
| A checkpoint of 8,000 blocks: gap between commits; largest staleness, s | 22.9; 5.5, in the second run | 15.3; 6.6 | 2; 5: **missed** |

## The questions for real machines

One machine has neither 120 cores, nor links, nor machines of different speeds. A smaller fleet would not do either: with caches of a seventh, two copies of the data need 19 machines, and 20 must remain after the loss of a third.

| Run | Question | Build |
|---|---|---|
| First | Do the throughput and the p99 hold when the peers, the store and 100 GB are across a network, and through faults? | `12b7a06` |
| Second | Where does the time go after the first run's one fix, and after many bug fixes? | `157215db` |
| Third | Does the fleet's p99 follow the gains on one machine? **The median machine's does. The fleet's does only while no machine is overloaded** | `70fceaca`, alternately with `157215db` |

Each run had 30 readers, six shards, a writer of 8 cores and a recorder, on virtual machines with AMD EPYC cores whose speeds differ by up to twice. Their network is a tunnel that uses their cores.
The store has the realistic profile. The database has 99.1 GB, of which 48 million orders take 0.5, and each reader's cache has 14 GB. A reader machine has four Python
processes with four connections each, and two machines also run long queries. All builds have link-time optimization.

The nine dashboard panels read only the last month, which every machine caches. Only the receipts, one request in 21, and the long queries need the peers.
A request that has queued for 3 s is dropped, and counts with that time. "Undisturbed" keeps the requests around which the host stole under 3% of the machine's cores: about 40% in the second run, and 80 to 95% in the third.
The hosts stole 11 to 15% of the readers' cores in the second run, and 1 to 6% in the third. **So only the third run's alternating intervals compare the builds.**

The third run served requests for 32 minutes. `157215db` loaded its database. Its readers restarted for each alternating interval, with their disk caches, which also ended the long queries: the longest ran for 714 s.
All 13.5 million requests were checked for their snapshot's order, age and author, with no violation and no error. Stock DuckDB gave the same rows for all 67,751 sampled answers.
The second run's 4.4 million requests and 21,669 samples passed the same checks.

## The table

This is the third run. Times in the third column are those of half of the machines, of 90%, and of the last. Shares are means of the kernel's CPU counters, over the machines and the whole phase.
"Sending" is the tunnel, the VM's own processes and the emulator's router.

| Phase | The limit, and how it was counted | Measured | Where the machines' time went | Why the last were last |
|---|---|---|---|---|
| Load of 99 GB, on one machine, by `157215db` | 133 s: its CPU time over its cores | 238 s | DuckDB 31%, the daemon 12%, sending 12%; 43% idle, with the disk 10% busy | One machine. It waited for the daemon's reply to each block |
| Cold open | About 0.2 s: a few round trips to the store (estimated) | 1.7; 2.4; 2.6 s | Not resolved by samples 2 s apart | Not traced. All 120 processes start at once |
| Preload of 6.8 GB each, at 2,000 requests a second | About 35 s: its CPU time over 4 cores | 65; 79; 83 s | Over 111 s: the daemon 16%, readers 13%, sending 12% | Not traced |
| Until the p99 stays under 70 ms | The preload | 50; 70; 100 s | The same | Not traced |
| A commit's way to the readers, at 12,000 | About 0.05 s: a conditional GET, a GET and the replay | Median commit: 0.06; 0.08; 0.14 s. Slowest: 1.0; 1.3; 2.5 s | Advancing takes 2.4% of the cores | The slowest follow a checkpoint, whose warm-up gives way to requests |
| Requests at 5,000 | See below | p50 3.6 ms; p99 37 ms. The machines' p99: 22; 29; 570 ms | Readers 21%, the daemon 2%, sending 1.5%; 74% idle | More work and stolen time: the two with long queries had 79% of the slowest 1% |
| Requests at 8,000 | | p50 3.6 ms; p99 323 ms. 24; 49; 1,787 ms | Readers 30%, the daemon 2.4%, sending 1.7%; 63% idle | Those two had all of it. The undisturbed p99 was 27 ms |
| Requests at 12,000 | | p50 3.7 ms; p99 506 ms. 32; 59; 1,799 ms | Readers 42%, the daemon 3%, sending 2%; 52% idle | Likewise. The undisturbed p99 was 34 ms |
| Requests at 20,000, for 20 s | | All answered. p50 8.1 ms; p99 1,283 ms. 232; 1,253; 1,662 ms | Readers 70%, the daemon 4.5%, sending 2.7%; 22% idle | Computing: a tenth of the machines were over 93% busy |
| Until the p99 stays under 300 ms, after throttling | 0 | 0; 50; 60 s | As at 5,000, and 6% stolen | A slower machine (below) |
| The same after a checkpoint of 8,000 blocks | 0 | 0; 20; 35 s | Readers 25%, the daemon 3.6%; 63% idle. The writer: 23% computing, 71% idle | That machine again |
| The same after the writer's freeze | 0 | 0; 0; 60 s | As at 5,000 | That machine again |
| The same after the loss of 10 machines | 0: the other 20 are half idle | 0; 120; 280 s | Readers 33%, the daemon 4.4%, sending 3.2%, stolen 3%; 56% idle | That machine for 120 s. The last one ran a long query |

**The limit of a request.** A request selects 12,000 rows on average: 6.2 days of 222,000 orders, of which a Zipf tenant has 0.87%. At about 8 ns for reading and aggregating a row, that is 0.1 ms
(calculated). With DuckDB planning and running each statement, the floor is the cheapest panel, 1.0 to 1.4 ms on the faster development machine. **The fleet needs 4.7 ms,** so it is not within twice either limit.

| CPU time of an answer at 20,000 a second | ms |
|---|---|
| The request's thread, with closing the cursor and the load generator | 3.6 |
| DuckDB's worker threads | 0.4 |
| Advancing | 0.2 |
| The daemon | 0.3 |
| The tunnel, the kernel's threads and stolen time | 0.3 |

**Single requests,** as means in ms. The last column includes waits for the daemon that were no cache miss.

| Rate | Requests | Latency | Queued | Computing | Waiting for a core | For a peer or the store | For the snapshot | For threads, locks or the daemon |
|---|---|---|---|---|---|---|---|---|
| 5,000 | Typical (p45 to p55) | 3.6 | 0.2 | 3.3 | 0 | 0 | 0.1 | 0 |
| | Slowest 1% | 174 | 107 | 7 | 40 | 3 | 3 | 14 |
| 12,000 | Typical | 3.7 | 0.3 | 3.1 | 0.1 | 0 | 0.1 | 0 |
| | Slowest 1% | 1,009 | 972 | 4 | 25 | 1 | 2 | 6 |
| 20,000 | Typical | 8.3 | 1.5 | 3.8 | 2.3 | 0.2 | 0.3 | 0.2 |
| | Slowest 1% | 1,441 | 1,419 | 3 | 15 | 0 | 1 | 3 |

## Every interval at 8,000 and 12,000

They are in the order of the run, with equal shares. Each lasted about 55 s, and so had two checkpoints. Times are in ms.

| Build | Rate | p50; p99 | The median machine's p99 | Undisturbed p99: in the 5 s after a checkpoint; otherwise | Staleness p99; max, s |
|---|---|---|---|---|---|
| New, after the cold start | 8,000 | 3.6; 323 | 24 | 51; 23 | 0.6; 3.5 |
| | 12,000 | 3.7; 506 | 32 | 92; 24 | 0.7; 2.4 |
| Old | 8,000 | 3.7; 65 | 34 | 127; 20 | 0.2; 1.4 |
| | 12,000 | 4.4; 354 | 254 | 527; 42 | 0.3; 1.3 |
| New | 8,000 | 3.5; 38 | 22 | 35; 21 | 0.6; 2.4 |
| | 12,000 | 3.9; 111 | 55 | 147; 31 | 0.8; 2.5 |
| Old | 8,000 | 4.2; 384 | 54 | 273; 21 | 0.4; 1.7 |
| | 12,000: 1.9% dropped | 5.5; 3,053 | 203 | 569; 52 | 0.5; 1.4 |
| New | 8,000 | 3.6; 48 | 24 | 47; 22 | 0.2; 2.1 |
| | 12,000 | 4.0; 111 | 44 | 154; 35 | 1.0; 2.4 |
| Old | 8,000 | 4.2; 96 | 40 | 116; 24 | 0.2; 1.2 |
| | 12,000 | 5.2; 728 | 221 | 810; 46 | 0.4; 1.3 |
| New | 8,000: 0.3% dropped | 3.7; 2,972 | 22 | 3,009; 2,976 | 0.2; 1.7 |
| | 12,000: 1.7% dropped | 4.3; 3,042 | 54 | 2,982; 3,014 | 1.0; 2.9 |
| New, with weights | 12,000: 1.0% dropped | 4.4; 3,014 | 62 | 2,367; 1,239 | 1.1; 2.8 |

**The gain costs freshness:** the largest staleness rose by about a second, because a checkpoint's warm-up now waits for idle cores.

## Faults

They ran with the new build at 5,000 requests a second, with weights that were measured once. Each row includes the 15 s after the fault. One machine was overloaded before they began, and had all of the slowest 1% in each.

| Fault | p99, ms (target 300) | Undisturbed p99 | The machines' p99: 50%; 90% | Staleness p99; max, s | Longest gap between commits, s |
|---|---|---|---|---|---|
| None, for 21 s | 3,072 | 32 | 25; 143 | 0.6; 2.9 | 1.1 |
| 30% of the store's requests throttled for 40 s | 3,110 | 35 | 27; 163 | 1.0; 7.3 | 1.4 |
| A checkpoint of 8,000 blocks | 3,102 | 38 | 29; 214 | 1.5; 6.6 | 15.3 |
| The writer frozen for 40 s in such a checkpoint | 3,067 | 30 | 26; 110 | 0.5; 3.2 | 8.1 |
| 10 of the 30 machines are lost, for 270 s | 3,038 | 44 | 34; 220 | 0.6; 2.6 | 1.2 |

The lost machines' requests moved to the others within seconds, and those in between are not counted. The writer's death ran only in the first run, with a p99 of 192 ms and a gap of 8.2 s.

| Seconds after the loss | The fleet's p99, ms | The median machine's | Its preload, MB/s |
|---|---|---|---|
| 10 to 60 | 3,111 | 34 | 0 |
| 60 to 120 | 3,070 | 34 | 0 |
| 120 to 180 | 86 | 40 | 19 |
| 180 to 240 | 54 | 34 | 17 |
| 240 to 285 | 47 | 33 | 15 |

The repair had copied 3.0 of about 3.4 GB on the median machine when the run ended. Unpaced, it took 45 s.

## Each change's own gain

These were measured on one machine. The fleet measured only their sum. Each entry has its profile and its failed attempts.

| Change | Gain by itself | Entry |
|---|---|---|
| The warm-up builds a checkpoint's equality indexes | p99 after a checkpoint over the p99 otherwise: 4.7 to 1.7 | [opening-a-checkpoint.md](opening-a-checkpoint.md) |
| The warm-up gives way to requests | That ratio: 2.6 to 0.9, at a lower rate | |
| An old replica closes in steps | 2.1 to 1.4, with the receipts | |
| An import of buffers visits only the blocks that were read | 24 to 12 ms of CPU time a second | |
| The index lookups of a batch take one pass | 16,384 digests, four at once: 125-270 to 6-11 ms. The daemon: 0.27 to 0.22 ms a request | [daemon-cpu.md](daemon-cpu.md) |
| A page cursor, and no repeated read of a commit | The daemon: 0.22 to 0.20 ms a request | |
| A warm share's preload is paced | p99 during the repair: 102-178 to 29-43 ms | [preload-pacing.md](preload-pacing.md) |
| Block writes are pipelined | A commit of 8,000 blocks: 4.8-4.9 to 3.7-4.4 s | [large-checkpoints.md](large-checkpoints.md) |
| An owner downloads 32 MiB of a checkpoint at once | p99 after a large one: 74-87 to 45-52 ms | |
| One parse for all literals; more templates; wake-ups by CPU time; a key search of the tail; a prefetch | 0.97; 0.97; 0.98; 0.985; 0.965 of a request's CPU time | [request-cpu-time.md](request-cpu-time.md) |
| A daemon's volumes share a bucket's request rate | Requests over the limit: 13-21 to 1.3-1.5 times. p99 of 1,000 databases: 4.2 to 0.24 s | [bucket-limit.md](bucket-limit.md) |

**A small database at a low rate gained nothing.** `scripts/benchmark tenants --time-scale 0.3 --repeats 1` ran alternately with release `c98c3b9c`, on an idle machine:

| | `c98c3b9c` | `0c3ad1a8` |
|---|---|---|
| Python: p99; CPU time of a request, ms | 17.3, 19.6, 18.3; 5.3, 5.7, 5.7 | 19.2, 22.5, 19.2; 5.2, 5.7, 4.3 |
| `ATTACH`: the same | 20.0, 21.0, 16.4; 5.4, 5.7, 4.9 | 20.8, 23.7, 19.7; 5.3, 5.6, 5.0 |

The p99 is 1 to 3 ms higher in each pair, although the ranges overlap. The bug fixes since that release had already shown such a rise through Python, at `157215db`.

Nine more pairs through Python compared `c98c3b9c` with `c931cebc`. These five were undisturbed:

| ms | `c98c3b9c` | `c931cebc` |
|---|---|---|
| p99 of all requests | 17.9, 17.2, 16.6, 18.8, 16.5 | 19.5, 18.1, 21.7, 21.0, 20.1 |
| p50 of `top customers` | 8.1, 8.2, 7.9, 7.6, 7.8 | 9.6, 9.4, 10.1, 9.7, 9.1 |
| CPU time of a request | 5.3, 5.3, 5.0, 5.7, 5.4 | 4.7, 4.9, 5.2, 5.3, 4.9 |

The other panels were equal or faster. One more pair, with only the old build undisturbed, had a p99 of 17.9 against 27. Three on a contended host had 28.7, 38.5 and 36.2 against 43.3, 36.1 and 42.3.

**That panel does the same work as before, but its workers started later.** In so short a run, about half of its executions build equality copies of `customer_id` and `channel`, with 10 to 40 ms of CPU time on the loaded test machine.
Both builds do that in the same executions, with nearly equal counters of `equality`. A task that builds returns few chunks, so it seldom ends. Since `86e6e645`, only the end of a task checked the delay of the wake-ups,
and the timer woke the workers after three times that delay. [The timer now checks the CPU time itself](request-cpu-time.md#wake-ups).

**With that fix, the rise is gone.** Nine further pairs ran on an idle machine, with every answer checked:

| | `c98c3b9c` | `1ba354e5` |
|---|---|---|
| p99, ms: median (range) | 19.4 (16.9 to 20.9) | 18.5 (17.2 to 19.6) |
| p50 of that panel, ms | 8.3 (7.7 to 10.1) | 8.7 (7.0 to 9.1) |
| CPU time of a request, ms | 5.9 (4.9 to 6.4) | 5.4 (4.7 to 5.9) |

Each median is inside the other build's range, so no gain is shown either. The late wake-up cannot explain the rise that three pairs showed at `157215db`, which precedes it.

## One slow machine is the fleet's p99

A machine has 3% of the requests, so the fleet's p99 is about the p70 of its worst machine. The third run had three kinds:

- **A machine with a long query,** whose host also stole over 12%, saturated in the intervals after the cold start.
- **One lost up to 40% of its cores to its host** for about six minutes, and its requests took 10 ms of CPU time instead of 3.3. It decided the p99 of every fault.
- **Another's requests took 8 ms instead of 3.1, with almost no stolen time.** That began as its readers restarted with the new build, so I suspected the build. But the Python sampler, the emulator's router and a kernel thread
  took two to three times their CPU time too, and the profile stayed flat. The host's memory or caches are the likely cause, which was not shown.

Static weights cannot follow that: the second machine slowed down just after they were measured. In the first run, new weights every 5 s cut the p99 at 8,000 from 524 to 185 ms, but doubled the median machine's.
A balancer that picks the shortest queue for each request, or repeats a slow one, should do better. The runner has none, and pailfs is not that layer.

## What stands in the way

| Of | Obstacle | Measurement |
|---|---|---|
| Any rate at 70 ms, in every interval | Slow machines, and a balancer that ignores them | At 5,000, a p99 of 3,072 ms, and of 32 ms undisturbed |
| 12,000 at 70 ms | A checkpoint still costs each machine about 2.5 CPU seconds. They are spread over 3 s, not removed, and the work still follows the rewritten columns | Undisturbed, 92 to 154 ms after one, and 24 to 35 ms otherwise |
| 20,000 at 70 ms | 4.7 ms of CPU time: the cursor, DuckDB's cost for each statement, and glibc's `malloc` | The median machine is then 76% busy. At the 65% that such a p99 might allow, the goal needs 3.9 ms |
| A gap of 2 s in the large checkpoint | The writer's one connection downloads 2.1 GB, and then uploads 2.1 GB | 15.3 s, at 71% idle. 2 s would need over 1 GB/s in each direction |

## The earlier runs

**The first run** held 70 ms at 3,000 a second, and in two of seven intervals at 5,000. It saturated at 17,745, with 6.4 ms for each request. Its 11.7 million requests passed the same checks.

- On one machine, the requests after a checkpoint took no more CPU time than the others, so I expected checkpoints to be harmless. That was wrong: the work is in other threads.
  At 8,000 a second, the undisturbed p99 was 565 ms after one, and 33 ms otherwise. Requests also blocked for 100 to 235 ms on two locks, one of them a glibc arena's.
- From 1.6 s after each checkpoint, reads on the *old* snapshot waited for the daemon for up to 1 s. Four processes asked for 16,384 digests at once, and each lookup decoded a page in every candidate table.
  Sharing the decoded pages cut the median machine's p99 from 76 to 32 ms. The wrong guesses were the selection of a peer's share, the wait for a checkpoint's owners, and `malloc_trim`, which nothing calls.
- The loss of ten machines was cheap, and its repair was not: 289 ms in the first 30 s, and 3,136 ms during the preload.
- The large checkpoint stopped all commits for 11.1 s, and the largest staleness was 11.9 s.
- On one machine, `threads` of 1, 2 and 4 gave 4.3, 4.4 and 3.9 ms for each request. With 2, a preloaded jemalloc or mimalloc gave 3.7 and 3.8 ms. Only the host can choose those.

**The second run** served requests for 12 minutes, with equal shares.

| Phase | Measured: 50%; 90%; last machine | Where the time went | Why the last were last |
|---|---|---|---|
| Load | 301 s | DuckDB 28%, the daemon 11%, sending 12%, stolen 9%; 41% idle | One machine |
| Cold open | 1.9; 2.9; 4.5 s | Not resolved | Not traced |
| Preload | 95; 124; 207 s | Readers 15%, the daemon 14%, sending 11%, stolen 13%; 48% idle | A machine that was overloaded throughout |
| Requests at 5,000, the best of three intervals | p99 149 ms. The machines' p99: 60; 224; 715 ms | Readers 28%, the daemon 2.5%, stolen 12%; 57% idle | 78% of the slowest 1% followed a checkpoint, and three machines had 67% |
| At 8,000 | 2,911 ms. 167; 2,313; 3,185 ms | Readers 39%, the daemon 3%, stolen 15%; 43% idle | Two overloaded machines had 99% |
| At 12,000 | 3,049 ms. 448; 3,064; 3,171 ms | Readers 53%, the daemon 4%, stolen 11%; 31% idle | Three had 94% |
| Saturation | 18,297 a second | Readers 74%, the daemon 5%, stolen 6%; 14% idle | Computing |
| A checkpoint of 8,000 blocks | No commit for 22.9 s. p99 369 ms | The writer: computing 21%, stolen 22%; 55% idle | It waited for the daemon's reply to each block |
| Ten machines lost | 1,152; 3,107; 3,244 ms | Readers 39%, the daemon 6%, sending 4%, stolen 9%; 42% idle | The preload from 120 s on, and the hosts |

## Zinfandel's 400 readers

`scripts/fleet` ran on the machines of the first run for 288 s: 60 daemons, two on each machine, 20 GB with caches of 1.4 GB, and 394 requests a second. The faults were 30 s with half of the
requests throttled, the large checkpoint, and the writer's freeze.

It checked 113,238 answers, with no violation and no error. The warm p50 was 8.8 ms and the p99 54 ms. Staleness had a p99 of 0.7 s and a maximum of 3.2 s.

- One of its two scans took 258 s. The other had not ended when the machines were shut down: its peers had stopped, and it was reading from the store at about 11 MB/s. Its answer is unchecked.
- Requests cost $152 a month, against a target of $150.
- The run is too short for the other targets that it missed. The commit ratio of 2.4 has a baseline of two commits, and the growth of the bucket (1.21) and of the daemons' memory (about 2, to 824 MiB) spans the warm-up and the large checkpoint.
