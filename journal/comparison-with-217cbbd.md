# Comparison of `b3bfcf9` with `217cbbd`

## Method

Groups of benchmarks ran side by side in two rounds, each group under `taskset`, on an otherwise idle 32-core AMD EPYC VM. Data was on tmpfs, and the emulator
had 50-150 ms of latency. Both builds ran under the harness of `b3bfcf9`, which alternated them where the table has "both": `--variant 'old python=../old/.venv/bin/python' --variant new`.
Every check of answers passed, and no request of a reported dashboard phase was dropped.

**The host was contended in the second round.** The VM's CPUs waited 415 s for the host's, against 4,226 s of CPU time. In the first round they waited 2 s, against 3,091 s.

| Round | CPUs | Benchmarks, in order | Builds | Runs |
|---|---|---|---|---|
| 1 | 5 | `tenants --time-scale 0.7`; `peer-notices` | Both; new | 3; 2 |
| 1 | 5 | `rollups --time-scale 0.7`; `cache-miss --scale 0.3 --time-scale 0.5 --subjects '^[a-z]+$'` | Both; old, through `PAILFS_BINARY` | 3; 1 |
| 1 | 5 | `parcels --time-scale 0.7`; the same `cache-miss` | Both; new | 3; 1 |
| 1 | 6 | `sliding --time-scale 0.5` | Both | 3 |
| 1 | 6 | `checkpoint-stall --subjects '4 x' --time-scale 0.4 --interface ATTACH`; `commit-rate --time-scale 0.5 --interface ATTACH` | Both | 3 |
| 1 | 3 | `failover --scale 0.3 --time-scale 0.5` | New | 3 |
| 1 | 2 | `commit-journal --latency-ms 50 50` | New | 3 |
| 2 | 3 x 5 | `tenants --search-rate 2 --time-scale 0.7 --repeats 1 --interface Python`, three times at once, with the same seed | Both | 3 |
| 2 | 4 | `many-databases --repeats 1`; `peer-notices` | New | 1 |
| 2 | 5 | `cloud-faults --scale 0.25 --subjects 'disk\|throttling\|outage'` | New | 1 |
| 2 | 5 | `cloud-faults --scale 0.25 --subjects peers` | New | 1 |
| 2 | 3 | `replication`; `branches` | New | 1; none |

`branches` has no result: the round's time limit ended it after 147 s. Its figures remain [those of a loaded machine](branches.md#measurements).
Each cell below has every run, in order.

## Dashboards

A phase lasts 21 s, or 15 s in `sliding`. That one has about 60 requests, so its p99 is its maximum. "First executions" is the sum over all panels in a new reader.

| | Python: `217cbbd` | `b3bfcf9` | `ATTACH`: `217cbbd` | `b3bfcf9` |
|---|---|---|---|---|
| `tenants`: CPU per request, ms | 12.5, 14.5, 13.7 | 4.45, 5.23, 4.68 | 13.3, 13.6, 13.8 | 5.03, 4.53, 4.78 |
| p99, ms | 30, 36, 32 | 17, 20, 17 | 32, 33, 34 | 19, 18, 18 |
| Staleness p99, ms | 421, 1160, 267 | 770, 1269, 466 | 228, 1150, 216 | 469, 368, 947 |
| First executions, ms | 98, 149, 109 | 154, 156, 143 | 133, 166, 163 | 171, 178, 181 |
| Reader's peak RSS, MiB | 326, 340, 355 | 287, 300, 312 | 353, 363, 358 | 308, 305, 312 |
| `rollups`: CPU per request, ms | 14.5, 16.5, 15.2 | 4.06, 4.46, 4.18 | 16.0, 15.6, 15.6 | 4.67, 3.88, 4.14 |
| p99, ms | 27, 28, 30 | 13, 15, 14 | 31, 25, 33 | 18, 15, 13 |
| Staleness p99, ms | 1023, 799, 818 | 953, 1092, 964 | 677, 826, 895 | 977, 943, 1044 |
| First executions, ms | 127, 117, 116 | 176, 147, 153 | 131, 118, 100 | 165, 199, 139 |
| Reader's peak RSS, MiB | 310, 305, 313 | 251, 254, 264 | 325, 323, 324 | 276, 257, 261 |
| `parcels`: CPU per request, ms | 17.3, 19.6, 19.6 | 7.29, 9.55, 9.02 | 18.1, 18.9, 19.8 | 9.12, 8.42, 8.88 |
| p99, ms | 27, 36, 33 | 21, 27, 24 | 28, 32, 33 | 28, 28, 23 |
| Staleness p99, ms | 718, 669, 438 | 312, 852, 715 | 532, 606, 632 | 619, 782, 682 |
| First executions, ms | 111, 137, 123 | 116, 172, 130 | 151, 152, 148 | 164, 161, 183 |
| Reader's peak RSS, MiB | 242, 252, 258 | 228, 248, 264 | 258, 267, 267 | 257, 248, 264 |
| `sliding`: CPU per request, ms | 347, 350, 339 | 17.5, 21.0, 20.4 | 369, 369, 367 | 18.1, 19.2, 22.5 |
| Local time over ours | 0.67, 0.74, 0.68 | 8.68, 8.83, 7.64 | 0.61, 0.68, 0.63 | 9.29, 9.89, 7.25 |
| p99, ms | 476, 402, 384 | 34, 18, 17 | 470, 454, 389 | 16, 20, 16 |
| Staleness p99, ms | 230, 599, 127 | 1030, 996, 334 | 947, 921, 945 | 864, 473, 206 |
| First executions, ms | 733, 911, 750 | 730, 951, 901 | 817, 841, 782 | 832, 936, 1007 |
| Reader's peak RSS, MiB | 848, 855, 860 | 506, 510, 518 | 897, 897, 889 | 521, 521, 528 |

The local file needs 260, 286 and 241 ms of CPU time for a request of `sliding`.

| The rate search, on 2 CPUs | Each step: requests a second (p99, ms) | For each core, at 70 ms |
|---|---|---|
| `217cbbd` | 120 (628), 86 (1244), 43 (157), 21 (50), 30 (111), 25 (54) | 13 |
| | 120 (605), 86 (802), 43 (195), 21 (52), 30 (67), 36 (57) | 18, at its last step |
| | 120 (627), 89 (707), 44 (235), 22 (50), 31 (85), 26 (52) | 13 |
| `b3bfcf9` | 120 (36), 224 (46), 292 (274), 256 (49), 273 (182), 264 (138) | 128 |
| | 120 (34), 233 (47), 302 (295), 265 (57), 283 (275), 274 (86) | 133 |
| | 120 (34), 223 (37), 292 (183), 255 (75), 239 (122), 231 (123) | 112 |

`217cbbd` passes only at 22 to 26% of its two CPUs, so its tail limits it. CPU time is the better measure of the gain in throughput.

## The writer

| | `217cbbd` | `b3bfcf9` | Target |
|---|---|---|---|
| Commits a second: 1 connection | 9.1, 8.9, 9.0 | 10.2, 9.4, 9.5 | 9 |
| 8 connections | 8.8, 8.3, 8.8 | 77, 67, 68 | 60 |
| 64 connections | 9.8, 9.4, 9.4 | 486, 478, 471 | 350 |
| 256 connections | 9.6, 9.6, 9.5 | 1030, 1005, 1052 | 900 |
| Commit p99, s: 8 connections | 1.1, 1.3, 1.2 | 0.16, 0.24, 0.30 | |
| 64 connections | 6.7, 7.2, 6.9 | 0.20, 0.22, 0.20 | |
| 256 connections | 27, 27, 27 | 0.40, 0.43, 0.41 | |
| Staleness p99 on 64 connections, s | 1.07, 1.04, 1.04 | 1.15, 1.07, 1.02 | |
| 4 x 50,000 rows: thousand rows a second | 126, 130, 129 | 260, 272, 258 | 250 |
| Its slowest commit, s | 3.0, 2.9, 3.1 | 1.4, 1.4, 1.5 | |
| Its staleness p99, s | 1.27, 1.41, 1.41 | 1.03, 0.90, 0.85 | |
| A standby's first commit after a kill, s | | 8.2, 9.3, 8.3 | 8, and at most 10 |
| After a close, s | | 1.4, 1.7, 1.9 | |

No fault of the store caused a takeover.

| Each commit | No commit window | The default window | Ratio |
|---|---|---|---|
| 1 row: p50, ms | 55.8, 55.7, 55.9 | 55.5, 55.9, 55.8 | 1.00 |
| Requests | 2.20, 2.20, 2.20 | 2.22, 2.22, 2.22 | 1.01 |
| Uploaded, KB | 8.0, 7.9, 8.0 | 10.6, 10.6, 10.6 | **1.32** |
| 50,000 rows: p50, ms | 67.9, 67.3, 68.0 | 67.5, 68.2, 67.7 | 1.00 |
| Requests | 2.56, 2.56, 2.56 | 2.59, 2.59, 2.59 | 1.01 |
| Uploaded, KB | 1293, 1292, 1293 | 1303, 1302, 1302 | 1.01 |

## Replication, peers and many databases

| | `b3bfcf9` | Target |
|---|---|---|
| A replica's lag, with the index of 2 TB: p50; max, ms | 425; 657 | 500; 2,000 |
| The source's commit p50 with a follower; without, ms | 220; 225 | |
| The follower: requests a second; uploaded and downloaded over changed bytes; restart, s | 15.4; 1.06 and 1.22; 18.7 | |
| A promotion and its first commit, s | 1.63, 1.53, 1.50, 1.45, 1.42 | 3 |
| A new daemon opens a replica, s | 2.39, 2.49, 2.51, 2.53, 2.52 | |
| 60 peers: requests of each to join | 9.1, 9.7, 7.8 | 10 |
| Their staleness p99, ms | 381, **440**, 241 | 400 |
| 1,000 databases: daemons | 2 | 4 |
| Creating and opening the writers; closing them, s | 28; 43 | 120 |
| Request p99: an active database; any, ms | **159**; 246 | 70 |
| Idle: cores of all; MiB of each | 0.063; 2.7 | 0.1; 32 |
| An idle database's requests, a month | **$0.23** | $0.10 |
| An idle database's first request: p50; p99, ms | 103; 154 | 500 |

- **The active databases' p99 was 5.3 ms with `e1fa3da`.** This run was in the contended round, and has no profile, so a regression is not excluded.
- The idle period began after the default 90 s, before the readers' leases are released. With `_SETTLING_SECONDS = 390`, `e1fa3da` had $0.051 and a first request's p99 of 443 ms.
  A minute's measurement misses the rarer requests, and [their sum](dormancy.md) is $0.09. `217cbbd` had $4.44, 18 MiB and two daemons for each of 50 databases.

## A cache of 7%

The builds ran side by side. Each cell has `217cbbd`, and then `b3bfcf9`.

| | Dashboards | Wide table | Message threads |
|---|---|---|---|
| Store requests a second | 8.9; 7.5 | 36.5; 24.9 | 23.2; 17.9 |
| Downloaded, MB/s | 3.4; 2.7 | 9.0; 4.9 | 4.1; 2.9 |
| Request p50, ms | 7.2; 5.6 | 142; 109 | 250; 214 |
| Request p90, ms | 27; **61** | 680; 530 | 398; 375 |
| Request p99, ms | 151; 153 | 1,015; **864** | 529; 483 |
| Cold lookup, MB | 1.2; 1.2 | 8.7; 8.7 | 2.6; 2.6 |

The dashboards' p90 was also higher in an earlier pair of runs on a loaded machine (43; 71), but not with `d80cbf3` (47; 40). The cause is unknown.

## Faults of a cloud

[The earlier runs](cloud-faults.md) explain the faults.

| Fault | Result | Target |
|---|---|---|
| The cache disk stalls for 500 ms; for 10 s | 1.03; 0.95 times the p99 without a disk cache (414 ms) | 2 |
| 30% of 503s | 2.29 times the p99 (162 ms) | 2.5 |
| 60% of 503s | p50 of 5.2 s, and p99 of 22 s | |
| A limit of a third of the reads | **1.33** times the limit is sent. The request p99 is 47 s | 1.3 |
| The same, a cached lookup | **3.95** times the p99 (10 ms), and at most 10.8 s | No change |
| A stall of 5 s after a 503 | 0.48 s in the median, and 0.60 s at most | 0.8 s |
| 60 peers: no fault; 30% of 503s; 20 are killed | p99 of 136; 23; 79 ms | 300 ms |
| An outage with refused connections | None of 149 cached lookups failed, and the slowest took 3.9 s. Fresh after 3.3 s | No error; 15 s |
| A silent outage | None of 9 failed, and the slowest took 29 s. Fresh after 3.5 s | The same |

## Missed targets

| Target | Measured |
|---|---|
| 170 requests a second for each core | 128 |
| `sliding` 20 times faster than a local file | 8.7 through Python, and 9.3 through `ATTACH` |
| A first execution within 1.2 times | `tenants` 1.41 through Python, and `rollups` 1.31 and 1.40. The other medians are 1.06 to 1.20 |
| No worse staleness | The median p99 is higher in seven of the eight dashboard cases, by 0.05 to 0.77 s. Runs of one case differ by up to 0.9 s |
| A takeover in 8 s | 8.3 s |
| A commit window that costs under 3% | 32% more bytes for a commit of one row |
| The peers' staleness p99 of 400 ms | 440 ms in one run of three |
| An active database's p99 of 70 ms; an idle one for $0.10 | 159 ms; $0.23 until its reader's lease is released |
| The wide table's p99 of 700 ms, with 7% cached | 864 ms at `--scale 0.3` |
| Under a request limit, 1.3 times the limit and an unchanged cached lookup | 1.33 and 3.95 times |

Not measured: branches, upserts, random keys, `--unique-queries`, a reader on the metadata of 2 TB, a scan beside 7% cached, and the writer through Python.

## What the comparison of `e1fa3da` showed

It used the same method, with shorter phases. The history of this file has its runs.

- [The result cache](result-cache.md) saved no CPU time beyond the noise, and raised that of `sliding` from 39 to 264 ms. It was removed.
- A threshold for checkpoints that grows to 128 MiB cut the upload of `random-keys` from 13.8 to 2.5 bytes for each byte, in one run. It raised the staleness p99 from 1.4 to 2.1 s,
  and a cold takeover from 5.5 to 8.0 s. So it needs `pailfs_max_wal_size = '512MiB'`.
- The slowest commit with upserts fell from 1.27 s (worst run 1.50) to 0.26 s (0.28).
- A rate search must not take the failure of its first step as a bound: that capped two runs of three at 55 requests a second for each core.
