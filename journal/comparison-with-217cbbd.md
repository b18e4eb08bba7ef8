# Comparison of `e1fa3da` with `217cbbd`

## Method

Seven groups of benchmarks ran side by side for 11 minutes, each under `taskset`, on an otherwise idle 32-core AMD EPYC VM. Data was on tmpfs, and the emulator
had 50-150 ms of latency. Both builds ran under the harness of `e1fa3da`, which alternated them: `--variant 'old python=../old/.venv/bin/python' --variant new`.
The four dashboard workloads also had `--variant 'off pailfs_disabled_reuse=results'`. Every answer matched its oracle, and no request of a reported phase was dropped.

| CPUs | Benchmarks, in order | Runs |
|---|---|---|
| 5 | `tenants --time-scale 0.3`; `tenants --unique-queries --time-scale 0.25` | 3 |
| 5 | `rollups --time-scale 0.3`; `parcels --time-scale 0.3 --interface Python`; `random-keys` (new build only) | 3; 3; 1 |
| 6 | `sliding --time-scale 0.3`; `commit-rate --time-scale 0.5 --interface ATTACH` | 3 |
| 6 | `tenants --search-rate 2 --time-scale 0.3 --interface Python` | 3 |
| 6 | `checkpoint-stall --time-scale 0.4 --interface ATTACH`; `many-databases --scale 0.05 --time-scale 0.3` (old build only) | 3; 1 |
| 4 | `many-databases` (new build only), with `_SETTLING_SECONDS = 390`, so that the readers' leases are released | 1 |
| The same 4 | `random-keys --time-scale 0.25 --rate 0.25`, while those databases were idle | 1 |

A dashboard phase lasts 9 s (8 s without repeats) and contains a checkpoint. A phase of `sliding` has about 36 requests, so its p99 is its maximum.

## Dashboards

Each cell has all three runs. "On" and "off" are `e1fa3da` with and without the result cache. "First executions" is the sum over all panels in a new reader.

| | Python: `217cbbd` | On | Off | `ATTACH`: `217cbbd` | On | Off |
|---|---|---|---|---|---|---|
| `tenants`: CPU per request, ms | 16.5, 16.0, 15.6 | 7.86, 8.19, 8.29 | 7.90, 7.68, 7.93 | 15.9, 15.6, 16.3 | 8.28, 7.05, 7.13 | 7.48, 7.14, 6.65 |
| p99, ms | 49, 52, 39 | 28, 26, 30 | 33, 27, 31 | 41, 58, 44 | 29, 24, 25 | 26, 26, 25 |
| Staleness p99, ms | 1011, 1127, 1082 | 597, 577, 526 | 1100, 975, 383 | 992, 1069, 249 | 498, 493, 602 | 1136, 1130, 1227 |
| First executions, ms | 124, 164, 141 | 158, 145, 150 | 157, 192, 146 | 189, 218, 168 | 181, 207, 172 | 202, 187, 197 |
| Peak RSS, MiB | 305, 313, 317 | 286, 290, 305 | 277, 274, 286 | 327, 325, 321 | 309, 300, 305 | 289, 287, 291 |
| `--unique-queries`: CPU per request, ms | 14.1, 13.1, 17.6 | 6.49, 6.34, 8.91 | 5.57, 6.93, 8.47 | 13.6, 17.4, 17.1 | 5.86, 8.10, 7.50 | 5.93, 8.38, 7.02 |
| p99, ms | 34, 29, 51 | 22, 19, 28 | 18, 23, 27 | 35, 49, 48 | 21, 23, 24 | 19, 49, 24 |
| Staleness p99, ms | 591, 212, 1079 | 543, 610, 582 | 1009, 204, 1161 | 1134, 1029, 1104 | 691, 482, 636 | 417, 1042, 174 |
| First executions, ms | 109, 140, 176 | 160, 159, 209 | 149, 145, 173 | 183, 186, 188 | 172, 216, 205 | 147, 181, 165 |
| Peak RSS, MiB | 309, 311, 300 | 278, 278, 288 | 266, 275, 283 | 315, 322, 317 | 293, 294, 288 | 285, 286, 282 |
| `rollups`: CPU per request, ms | 18.0, 19.5, 17.5 | 6.50, 7.16, 7.76 | 6.29, 7.24, 7.57 | 19.8, 17.5, 17.9 | 6.71, 6.40, 6.07 | 6.06, 5.94, 5.65 |
| p99, ms | 41, 34, 34 | 21, 22, 33 | 22, 25, 32 | 45, 30, 43 | 21, 21, 19 | 19, 22, 18 |
| Staleness p99, ms | 1010, 1072, 1093 | 428, 1108, 990 | 1055, 1100, 995 | 1136, 834, 1018 | 407, 481, 459 | 997, 1129, 1164 |
| First executions, ms | 152, 152, 145 | 197, 171, 150 | 187, 176, 148 | 161, 148, 125 | 177, 179, 195 | 167, 178, 184 |
| Peak RSS, MiB | 281, 295, 284 | 235, 261, 255 | 239, 264, 257 | 321, 294, 311 | 254, 254, 258 | 252, 251, 251 |
| `sliding`: CPU per request, ms | 516, 413, 430 | 271, 264, 213 | 33.6, 38.6, 42.1 | 483, 423, 394 | 270, 242, 201 | 39.3, 43.1, 39.3 |
| Local time over ours | 0.40, 0.63, 0.56 | 0.82, 0.93, 1.06 | 4.57, 4.49, 4.70 | 0.51, 0.62, 0.64 | 0.83, 1.04, 1.14 | 4.60, 4.58, 5.45 |
| p99, ms | 759, 462, 443 | 487, 435, 467 | 52, 86, 61 | 580, 409, 426 | 519, 385, 469 | 68, 85, 64 |
| Staleness p99, ms | 703, 499, 928 | 903, 725, 709 | 988, 380, 535 | 585, 652, 1038 | 848, 881, 1059 | 60, 510, 996 |
| First executions, ms | 922, 857, 884 | 893, 897, 925 | 903, 953, 894 | 901, 961, 856 | 1086, 884, 771 | 1001, 866, 826 |
| Peak RSS, MiB | 835, 804, 826 | 500, 586, 505 | 491, 494, 493 | 854, 816, 873 | 518, 546, 640 | 510, 512, 504 |
| `parcels`: CPU per request, ms | 19.3, 18.4, 18.1 | 10.9, 12.2, 10.4 | 9.48, 11.0, 11.1 |  |  |  |
| p99, ms | 32, 30, 28 | 34, 35, 26 | 27, 28, 32 |  |  |  |
| Staleness p99, ms | 791, 282, 889 | 515, 686, 533 | 294, 278, 998 |  |  |  |
| First executions, ms | 108, 121, 134 | 145, 148, 139 | 152, 145, 135 |  |  |  |
| Peak RSS, MiB | 231, 235, 234 | 221, 240, 231 | 221, 242, 233 |  |  |  |

- **The result cache saves no CPU time beyond the noise in any of them, and costs `sliding` six times its CPU time.** With it, the medians of three panels stay near those of `217cbbd`
  (Python, ms; `217cbbd`, on, off): a week's vans 63, 69, 9; a month by day 219, 182, 21; a month by vehicle 426, 367, 28. Those panels seem to get no partial aggregates then. This run has no profile of that.
  Elsewhere, the medians with it are between 6% lower and 8% higher.
- **Staleness** in `tenants` and `rollups` had a p99 of 0.4 to 0.6 s in 10 of 12 runs with the cache, and about 1 s in 11 of 12 without it. The cause is unknown. The other variants' figures range from 0.06 to 1.2 s.
- The local file needs 260 ms of CPU time for a request of `sliding`.
- **Requests a second for each core, at a p99 of 70 ms:** 55, 55 and 100 with the result cache, and 3.8, 10.6 and 7.5 for `217cbbd`. In both runs of 55, the first step failed narrowly (73 and 81 ms),
  which caps the search, and the last step had 41 and 26 ms. `217cbbd` had a p99 of 75 to 151 ms at 30 a second for each core, far below an earlier estimate of 85 on another workload. The quotient is therefore no gain in throughput; CPU time is the better measure.

## The writer

Medians, with the worst run in parentheses.

| | `217cbbd` | `e1fa3da` | Target |
|---|---|---|---|
| Commits a second: 1 connection | 9.3 (9.0) | 9.3 (9.1) | |
| 8 connections | 9.5 (9.4) | 74 (67) | 60 |
| 64 connections | 9.6 (9.1) | 461 (451) | 350 |
| 256 connections | 9.5 (9.4) | 1,009 (945) | 900 |
| Commit p99 on 8; 64; 256 connections, s | 1.1 (1.1); 6.9 (7.4); 28 (28) | 0.25 (0.29); 0.24 (0.25); 0.39 (0.45) | |
| Staleness p99 on 64 connections, s | 1.03 (1.04) | 1.16 (1.19) | |
| Slowest commit with upserts, s | 1.27 (1.50) | 0.26 (0.28) | 0.6 |
| Its staleness p99, s | 0.98 (1.16) | 1.08 (1.09) | |
| 1 x 25,000 rows: rows a second | 71,700 (71,500) | 86,800 (86,600) | |
| Its slowest commit, s | 1.09 (1.11) | 0.74 (0.78) | |
| 4 x 50,000 rows: rows a second | 118,000 (117,000) | 202,000 (201,000) | 250,000 |
| Its slowest commit; staleness p99, s | 3.4 (3.4); 1.36 (1.39) | 1.2 (1.4); 1.12 (1.21) | |

| `random-keys`, one run each | Rows a second | Uploaded per byte | Staleness p50; p99, s | Request p99, ms | Cold takeover, s |
|---|---|---|---|---|---|
| `217cbbd`, 25 commits | 12,800 | 13.8 | 0.49; 1.40 | 25 | 5.5 |
| `e1fa3da`, 25 commits | 13,000 | 2.52 | 0.58; 2.05 | 3.7 | 8.0 |
| `e1fa3da`, 100 commits without pauses | 68,300 | 2.86 | 1.21; 3.70 | 18 | 9.2 |

## Many databases

One run each. The old build's idle period was only 18 s, after 27 s of settling.

| | `217cbbd`: 50 databases | `e1fa3da`: 1,000 | Target |
|---|---|---|---|
| Daemons | 100 | 2 | 4 |
| Creating and opening the writers; closing them, s | 49; 3.5 | 28; 42 | 120 |
| An idle database: requests a month; memory | $4.44; 18 MiB | $0.051; 2.7 MiB | $0.10; 32 MiB |
| Idle CPU of all, cores | 0.36 | 0.058 | 0.1 |
| Request p99: an active database; any, ms | 4.2; 4.2 | 5.3; 149 | 70 |
| An idle database's first request: p50; p99, ms | 89; 137 | 313; 443 | 500 |

## Missed targets

| Target | Measured |
|---|---|
| 170 requests a second for each core | 55 |
| Half the CPU time for a request | `parcels` 0.59. With the result cache, also `sliding` 0.57 to 0.61, and `tenants` through Python 0.51 |
| `sliding` 20 times faster than a local file | 4.6 without the result cache, and 0.9 to 1.0 with it |
| A first execution within 1.2 times | 0.89 to 1.20, but 1.21 for `rollups` through `ATTACH` with the result cache |
| 250,000 rows a second on four connections | 202,000 |
| No worse staleness | About 0.1 s more at the p99 with group commit or upserts, and 0.65 s more with random keys |

Not measured: the metadata of 2 TB, a cache of 7%, peers, the first scan after a checkpoint, a scan from the daemon's cache, and the writer through Python.

## Consequences

- The result cache is off by default, behind `pailfs_reuse_results`. "Off" above is therefore the default.
- The checkpoint threshold no longer grows by default, so the figures for random keys need `pailfs_max_wal_size = '512MiB'`.

## A cache of 7%, later

`cache-miss --scale 0.3 --time-scale 0.5 --subjects '^[a-z]+$'` ran once for each build, side by side, at a load average near 100. The new build has [slices](partial-slices.md) and plan templates.
The runs beside a scan and with peers were not repeated. Each cell has `217cbbd`, and then the new build.

| | Dashboards | Wide table | Message threads |
|---|---|---|---|
| Store requests a second | 7.0; 6.6 | 36.4; 24.9 | 23.9; 17.6 |
| Downloaded, MB/s | 2.6; 2.1 | 8.9; 4.9 | 4.1; 3.0 |
| Request p90, ms | 43; **71** | 689; 547 | 424; 378 |
| Request p99, ms | 164; 155 | 1,145; 898 | 572; 517 |
| Cold lookup, MB | 1.2; 1.2 | 8.7; 8.7 | 2.6; 2.6 |

An earlier pair of runs, with `d80cbf3`, had nearly the same requests and bytes, and a dashboard p90 of 47 and 40 ms.
