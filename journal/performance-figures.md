# The runs behind the performance page

The page mixed the figures of three commits. These runs replace them. Figures that were not measured again left the page, and remain in
[the release comparison](release-comparison.md), [the comparison with `217cbbd`](comparison-with-217cbbd.md), [the costs of the writer's rules](costs-of-the-writer-rules.md) and [the run of 400 readers](fleet-full-size.md).
[The alternatives](alternatives.md) have their own file.

## Method

The commit is `f0c3aba`, with link-time optimization, on an idle VM with 32 AMD EPYC cores. Its CPUs waited under 2 s for the host's in each round. All files were on tmpfs.
Seven groups ran side by side under `taskset`, in three rounds with the seeds 1 to 3. Each benchmark had `--no-peers --repeats 1 --interface Python`, and passed its checks of the answers.

| CPUs | Benchmarks, in order |
|---|---|
| 6 | `tenants --search-rate 2 --time-scale 0.5`; `commit-rate --time-scale 0.5`; `checkpoint-stall --subjects '4 x' --time-scale 0.4` |
| 5 | `tenants --time-scale 0.7`, alternating with `217cbbd`; `sliding --time-scale 0.5`; `rollups` and `parcels`, with `--time-scale 0.7` |
| 7 | `cache-miss --time-scale 0.7 --subjects '^[a-z]+$'`; `cold-start --scale 0.1`; `cold-lookup`; `peer-notices --time-scale 0.7` |
| 4 | `many-databases` |
| 3 | `failover --scale 0.3 --time-scale 0.25`; `checkpoint-stall --subjects upserts --time-scale 0.6`; `commit-journal --time-scale 0.5 --latency-ms 50 50` |
| 4 | `cloud-faults --scale 0.25 --time-scale 0.7 --subjects 'disk\|throttling\|outage'` |
| 3 | `replication --time-scale 0.5`; `branches --time-scale 0.25` |

`branches` has no result: the rounds' time limit ended it after 25 s. Each cell below has the three runs, in order.

## Dashboards

| | `tenants`, `217cbbd` | `tenants` | `rollups` | `parcels` | `sliding` |
|---|---|---|---|---|---|
| CPU per request, ms | 13.5, 13.9, 13.7 | 5.30, 5.38, 4.85 | 4.17, 4.29, 4.74 | 9.05, 9.04, 9.05 | 22.7, 21.5, 18.7 |
| p50, ms | 7.6, 8.0, 7.9 | 3.3, 3.6, 3.3 | 3.0, 3.0, 3.4 | 6.0, 6.2, 6.3 | 8.2, 7.6, 7.0 |
| p99, ms | 37, 35, 36 | 23, 22, 17 | 15, 15, 17 | 26, 24, 26 | 30, 36, 28 |
| Staleness p99, ms | 902, 1042, 888 | 750, 818, 355 | 993, 1056, 1016 | 972, 192, 928 | 751, 372, 339 |
| First executions, ms | 136, 110, 119 | 134, 159, 131 | 170, 129, 166 | 165, 139, 122 | 920, 862, 1036 |
| Reader's peak RSS, MiB | 329, 328, 317 | 290, 284, 280 | 249, 249, 247 | 230, 229, 224 | 503, 504, 507 |

`sliding` was 6.3, 8.1 and 9.1 times faster than a local file. The staleness of `tenants`, which had seemed worse than that of `217cbbd`, was lower in each pair.

| The rate search on 2 CPUs: requests a second (p99, ms) | For each core, at 70 ms |
|---|---|
| 120 (30), 229 (54), 312 (71), 267 (138), 247 (53), 257 (40), 262 (38) | 131 |
| 120 (29), 241 (42), 313 (77), 274 (75), 257 (34), 265 (30), 270 (45) | 135 |
| 120 (38), 236 (29), 325 (45), 423 (116), 371 (199), 347 (66), 359 (218) | 174 |

The p99 does not rise steadily with the rate, so one step decides between 131 and 174.

| Small or empty caches | Runs |
|---|---|
| 7% cached, p50; p99, ms: dashboards | 7.0, 6.5, 7.3; 157, 158, 156 |
| Wide table | 119, 126, 122; 583, 575, 586 |
| Message threads | 203, 198, 213; 440, 431, 438 |
| Cold: first aggregate; lookup; commit, s | 0.82, 0.81, 0.79; 1.23, 1.22, 1.28; 2.45, 2.55, 2.43 |
| Round trips after the open: by key; by secondary key; ten keys | 2.3, 2.3, 2.3; 6.9, 7.0, 7.0; 4.6, 4.6, 4.6 |

## The writer

| | Runs |
|---|---|
| Commits a second; their p99, ms: 1 connection | 9.2, 9.2, 8.9; 157, 156, 158 |
| 8 connections | 70, 70, 71; 253, 243, 199 |
| 64 connections | 460, 447, 473; 273, 316, 278 |
| 256 connections | 1003, 1029, 954; 567, 552, 579 |
| 4 x 50,000 rows: rows a second; slowest commit, s | 255,961, 249,734, 259,647; 1.5, 1.6, 1.4 |
| Upserts: commit p50; slowest, ms | 176, 166, 173; **951**, 557, **630** |
| A standby's first commit after a kill; a close, s | 8.8, 8.3, 8.5; 1.5, 1.8, 1.7 |
| A commit of one row uploads, KB: without a commit window; with it | 6.24, 6.36, 6.25; 10.1, 10.2, 10.2 |
| The same for 50,000 rows | 1288, 1289, 1289; 1295, 1295, 1295 |

No fault of the store caused a takeover. The commit window changed a commit's median time by under 1%, and its requests by under 2%.

The slowest commit with upserts was 0.26 s with `e1fa3da`. These runs last 60 s, on three CPUs and through Python. Whether the code or the run explains the difference is unknown.

## Many databases, peers and replication

| | Runs |
|---|---|
| 1,000 databases: opening the writers, s | 28.2, 28.4, 28.3 |
| Request p99, ms: an active database; any; a dormant one's first | 7.8, 8.2, 8.0; 145, 145, 149; 155, 155, 154 |
| Idle: cores; MiB of each; dollars a month of each | 0.051, 0.050, 0.052; 2.84, 2.88, 2.85; 0.119, 0.118, 0.112 |
| 60 peers: requests of each to join; staleness p99, ms | 8.5, 8.3, 9.6; **473, 525, 415** |
| A replica's lag, ms: p50; max | 389, 399, 444; 766, 564, 611 |
| A promotion and its first commit, s | 1.49, 1.50, 1.48 |

The page had given 159 ms for an active database, from one run on a contended host. The idle period begins before the readers' leases are released.
The peers' staleness was 381, 440 and 241 ms with `b3bfcf9`, and the cause of the difference is unknown.

## Faults

| Request p99, ms | Runs |
|---|---|
| No disk cache | 369, 356, 343 |
| The cache disk stalls for 500 ms; for 10 s | 338, 392, 361; 381, 359, 378 |
| Undisturbed | 164, 166, 164 |
| 30% of 503s | 400, 381, 355 |
| 60% of 503s | 16,754, 9,903, 30,700 |
| A limit of a third of the reads | 35,166, 35,493, 34,422 |
| A cached lookup: undisturbed; under that limit | 12.5, 8.1, 11.1; **12,628**, 15.5, **1,579** |

Under the limit, the slowest cached lookup took 15, 14 and 10 s. The limit itself was not recorded, so the ratio of the requests that were sent is unknown.
A request with a stall of 5 s took at most 0.6 s.

No cached lookup failed in an outage. The slowest took 4.2, 4.1 and 3.3 s with refused connections, and 29 s in each silent outage.
The first fresh answer came after 5.9, 3.6 and 3.2 s, and after 3.4, 3.6 and 3.5 s.
