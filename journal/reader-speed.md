# Zone maps, delta indexes, lookup prefetch and peers together, against the release

"main" is `8b8c04b`, and the release is `2460cd4`. The baseline `38c907f` was not measured.

Three runs of each side, alternately, the release first, on 32 cores (AMD EPYC), with all directories in /dev/shm. The store's latency is 50 to 150 ms.
Both sides ran the benchmark code and the emulator of `8b8c04b`, with the side's own `PAILFS_BINARY` and Python package (each run printed both).
**The host was contended in run 2:** the vCPUs waited 417 s (release) and 139 s (main), against at most 2.3 s in the other runs.
Every benchmark exited 0, which includes its answer checks, except the release's large shape in run 2 (timeout).

The rows below ran **at the same time**, on disjoint CPUs, and the commands within a row one after another. Each also had `--no-peers` and its directories.

| CPUs | `scripts/benchmark` arguments |
|---|---|
| 0-2 | `cache-miss --time-scale 0.7 --subjects 'zinfandel$\|wide$'` (31.5 s of warm-up, 84 s measured) |
| 3-6 | `cache-miss --time-scale 0.7 --subjects 'zinfandel\+scan'` |
| 7-10 | `cache-miss --time-scale 0.7 --subjects 'wide\+scan'` |
| 11-18 | `database-shape --time-scale 0.3`, its large size only |
| 19-23 | main only: `shared-cache --time-scale 0.7 --subjects zinfandel`; then `--subjects wide` (17.5 s for each phase) |
| 24-27 | `uuid-ingest --scale 0.1 --time-scale 0.15`; `database-shape --time-scale 0.3`, its small size only |
| 28-31 | `commit --scale 0.5 --time-scale 0.3`; `scan --scale 0.4 --repeats 2`; `dashboard --scale 0.1 --time-scale 0.1` |

A wrapper called `benchmarks.__main__.main`. It logged each sample, so that a timeout keeps partial figures, and ran the two sizes of `database-shape` in separate processes.
A value is the median of its samples, as in results.json. Ratios are computed from the printed values; "beside a scan over alone" compares two processes.
Some p99 values rest on few requests (by the rates: about 420 for wide, 630 and 210 in a shared-cache phase, 120 for UUID).
Not measured: `cold-lookup`, throughput at a p99 of 50 ms, a partitioned peer, eight long queries, the cold writer's commit, thread counts, and the fixed cost of `reader.execute`.

## cache-miss

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| Zinfandel, p99 (ms) | 225 / 253 / 219 | 156 / 157 / 155 | 160: met |
| Zinfandel, p50 (ms) | 8.46 / 18.5 / 8.37 | 7.23 / 9.71 / 8.29 |  |
| Zinfandel beside a scan, p99 (ms) | 757 / 799 / 808 | 158 / 160 / 159 |  |
| Zinfandel beside a scan, p50 (ms) | 8.89 / 18.4 / 8.52 | 7.64 / 10.1 / 8.43 |  |
| Zinfandel, p99 beside a scan over alone | 3.36 / 3.16 / 3.69 | 1.01 / 1.02 / 1.03 | 1.2: met |
| Zinfandel, full scan (s) | 154 / 158 / 146 | 137 / 150 / 138 |  |
| Zinfandel, cold lookup (ms) | 1130 / 1084 / 1158 | 734 / 754 / 735 |  |
| Zinfandel, cold lookup in the scan process (ms) | 1061 / 1049 / 1182 | 638 / 708 / 642 |  |
| Zinfandel, cold lookup, downloaded over blocks | 0.422 / 0.422 / 0.422 | 0.422 / 0.422 / 0.422 | 1.3: met |
| Wide, p99 (ms) | 4137 / 4414 / 4290 | 739 / 1304 / 720 | 700: **missed in 3 of 3** |
| Wide, p50 (ms) | 330 / 345 / 297 | 145 / 148 / 147 |  |
| Wide beside a scan, p99 (ms) | 9557 / 10221 / 10148 | 797 / 2206 / 1725 |  |
| Wide beside a scan, p50 (ms) | 986 / 1323 / 885 | 156 / 159 / 152 |  |
| Wide, p99 beside a scan over alone | 2.31 / 2.32 / 2.37 | 1.08 / 1.69 / 2.4 | 1.2: **missed in 2 of 3** |
| Wide, full scan (s) | 51.9 / 55.5 / 56 | 53.1 / 54.6 / 51.1 |  |
| Wide, cold lookup (ms) | 2660 / 2779 / 2776 | 739 / 765 / 649 |  |
| Wide, cold lookup in the scan process (ms) | 2602 / 2604 / 2748 | 729 / 801 / 730 |  |
| Wide, cold lookup, downloaded over blocks | 3.62 / 3.62 / 3.62 | 0.879 / 0.879 / 0.879 | 1.3: met |

## shared-cache (main only)

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| Zinfandel, 60 peers, p99 (ms) | - / - / - | 95.8 / 182 / 140 | 35: **missed in 3 of 3** |
| Zinfandel, 60 peers, p50 (ms) | - / - / - | 7.73 / 13.9 / 8.86 |  |
| Zinfandel, 60 peers, p99 with everything cached (ms) | - / - / - | 19.6 / 50.9 / 24.5 |  |
| Zinfandel, one killed, p99 (ms) | - / - / - | 16.5 / 26.5 / 22.6 | 70: met |
| Zinfandel, one killed, p50 (ms) | - / - / - | 6.97 / 10.6 / 8.89 |  |
| Zinfandel, one killed, p99 with everything cached (ms) | - / - / - | 16.3 / 26.9 / 21.3 |  |
| Zinfandel, one hung, p99 (ms) | - / - / - | 128 / 139 / 103 | 70: **missed in 3 of 3** |
| Zinfandel, one hung, p50 (ms) | - / - / - | 7.58 / 10.1 / 8.74 |  |
| Zinfandel, one hung, p99 with everything cached (ms) | - / - / - | 18.9 / 29 / 21.7 |  |
| Wide, 60 peers, p99 (ms) | - / - / - | 47.8 / 161 / 55.6 | 60: **missed in run 2** |
| Wide, 60 peers, p50 (ms) | - / - / - | 6.89 / 8.45 / 8.03 |  |
| Wide, 60 peers, p99 with everything cached (ms) | - / - / - | 29.9 / 35 / 27.6 |  |
| Wide, one killed, p99 (ms) | - / - / - | 37.7 / 67.4 / 44.8 | 120: met |
| Wide, one killed, p50 (ms) | - / - / - | 7.03 / 8.75 / 7.66 |  |
| Wide, one killed, p99 with everything cached (ms) | - / - / - | 33.1 / 28.2 / 28.9 |  |
| Wide, one hung, p99 (ms) | - / - / - | 44.7 / 207 / 95.2 | 120: **missed in run 2** |
| Wide, one hung, p50 (ms) | - / - / - | 9.23 / 10.5 / 10.5 |  |
| Wide, one hung, p99 with everything cached (ms) | - / - / - | 26.3 / 34.9 / 61.4 |  |

## database-shape, 160,000 row groups

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| Ordered column, p50 (ms) | 22316 / - / 4601 | 5.22 / 7.74 / 6.34 | 15: met |
| Ordered column, p99 (ms) | 27321 / - / 15791 | 17.1 / 23.5 / 19 |  |
| Ordered column, advance CPU per checkpoint (ms) | 699 / 702 / -90 | 464 / 589 / 565 | 1,500: met |
| Ordered column, advance CPU per commit (ms) | 473 / 574 / 534 | 13 / 18 / 15 | 25: met |
| Ordered column, advance CPU per cycle (ms) | 6780 / 7590 / 6305 | 620 / 815 / 745 |  |
| Ordered column, reader peak RSS (MiB) | 5147 / 5049 / 4972 | 597 / 593 / 595 | 1,024: met |
| Ordered column, staleness max (ms) | 0 / - / 13133 | 1092 / 1051 / 934 | 3,000: met |
| Ordered column, first answer (s) | 3.76 / 4.38 / 3.38 | 3 / 4.85 / 3.16 | 5 (the benchmark's): met |
| Ordered column, slowest commit (ms) | 3395 / - / 2871 | 2209 / 2918 / 2725 | not the cold writer of the 5 s target |
| Local, p50 (ms) | 173 / - / 184 | 114 / 147 / 134 |  |
| Local, p99 (ms) | 1079 / - / 813 | 427 / 540 / 549 |  |
| Ordered column, p99 over local | 25.3 / - / 19.4 | 0.04 / 0.0435 / 0.0346 | 0.2: met |
| Rough column, p50 (ms) | 43339 / - / 12949 | 38.8 / 61.6 / 47.4 | 15: **missed** |
| Rough column, p99 (ms) | 50186 / - / 24664 | 325 / 381 / 329 |  |
| Rough column, advance CPU per checkpoint (ms) | 1268 / 60 / 349 | 871 / 1188 / 1078 | 1,500: met |
| Rough column, advance CPU per commit (ms) | 446 / 605 / 508 | 12 / 21 / 16 | 25: met |
| Rough column, advance CPU per cycle (ms) | 6620 / 7320 / 6445 | 1015 / 1440 / 1270 |  |
| Rough column, reader peak RSS (MiB) | 4982 / 4488 / 4815 | 1524 / 1542 / 1559 | 1,024: **missed** |
| Rough column, staleness max (ms) | 0 / - / 11957 | 1211 / 1608 / 1579 | 3,000: met |
| Local, rough column, p50 (ms) | 195 / - / 167 | 114 / 157 / 146 |  |
| Local, rough column, p99 (ms) | 1135 / - / 858 | 481 / 626 / 521 |  |
| Rough column, p99 over local | 44.2 / - / 28.7 | 0.676 / 0.609 / 0.631 | 0.2: **missed** |

The release's readers are overloaded, so their latency is queueing, and their CPU split and staleness (0 in run 1) are invalid: compare the CPU per cycle. Its run 2 was killed at the 210 s timeout, with unchecked answers. Its histories, without the first 32 s and the pending requests, give p50 60,959 and p99 89,235 ms (rough: 89,056 and 110,847; local: 273 and 1,837). The targets are for seven readers and a primary key; this has four readers and no key. The rough column is the untuned schema, compared here with the same targets.

## database-shape, 32 row groups

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| Ordered column, p50 (ms) | 5.49 / 11.3 / 6.09 | 5.28 / 6.38 / 5.36 |  |
| Ordered column, p99 (ms) | 26.4 / 63.5 / 24.2 | 17.6 / 18.1 / 19.9 |  |
| Ordered column, reader peak RSS (MiB) | 274 / 278 / 275 | 227 / 229 / 227 |  |
| Local, p50 (ms) | 4.65 / 10.9 / 5.07 | 4.67 / 5.62 / 4.89 |  |
| Local, p99 (ms) | 32.6 / 66.3 / 35 | 29.9 / 32.3 / 29.9 |  |
| Rough column, p50 (ms) | 6.94 / 13.6 / 7.87 | 6.89 / 8.13 / 6.8 |  |
| Rough column, p99 (ms) | 37.1 / 57.5 / 21.5 | 17.9 / 20.4 / 18.9 |  |
| Local, rough column, p50 (ms) | 5.89 / 11.8 / 6.47 | 5.99 / 7.13 / 6.28 |  |
| Local, rough column, p99 (ms) | 14.2 / 51.7 / 14.9 | 15 / 16.2 / 14.3 |  |
| Ordered column, p50 over local | 1.18 / 1.04 / 1.2 | 1.13 / 1.14 / 1.1 | 1.2: met |
| Rough column, p50 over local | 1.18 / 1.15 / 1.22 | 1.15 / 1.14 / 1.08 | 1.2: met |
| Ordered column, p99 over local | 0.81 / 0.958 / 0.691 | 0.589 / 0.56 / 0.666 | 1.2: met |
| Rough column, p99 over local | 2.61 / 1.11 / 1.44 | 1.19 / 1.26 / 1.32 | 1.2: **missed in 2 of 3** |

## uuid-ingest, 5 million rows (the targets are for 50 million)

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| Python, reader peak RSS (MiB) | 1131 / 1122 / 1123 | 187 / 182 / 184 | 400: met at this scale |
| Python, staleness p99 (ms) | 380 / 472 / 501 | 656 / 376 / 397 | 1,200: met at this scale |
| Python, p50 (ms) | 9.78 / 14.6 / 8.53 | 8.46 / 12.3 / 10.4 |  |
| Python, p99 (ms) | 212 / 130 / 120 | 523 / 553 / 520 | none: **slower in 3 of 3** |
| SQL, reader peak RSS (MiB) | 1130 / 1125 / 1125 | 198 / 191 / 190 | 400: met at this scale |
| SQL, staleness p99 (ms) | 717 / 450 / 480 | 605 / 442 / 398 | 1,200: met at this scale |
| SQL, p50 (ms) | 10 / 15.5 / 8.07 | 8.05 / 12.1 / 11.3 |  |
| SQL, p99 (ms) | 211 / 120 / 28.5 | 519 / 401 / 493 | none: **slower in 3 of 3** |
| Writer, slowest commit (ms) | 952 / 1825 / 774 | 768 / 1815 / 814 |  |

## commit, 5 million rows

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| pailfs, transaction p50 (ms) | 136 / 139 / 140 | 132 / 158 / 136 | no slower; 150 (the benchmark's): **missed in run 2** |
| pailfs, transaction p99 (ms) | 233 / 237 / 181 | 183 / 192 / 188 | no slower; 300 (the benchmark's): met |
| pailfs, COMMIT p50 (ms) | 114 / 116 / 126 | 115 / 128 / 119 |  |
| Local, transaction p50 (ms) | 28.4 / 29.6 / 22.3 | 27.5 / 33.9 / 26.3 |  |
| Local, transaction p99 (ms) | 147 / 69.9 / 36.6 | 36.3 / 78.9 / 41.1 |  |

## scan, TPC-H scale factor 2 (times include the attach)

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| Q1 cold (s) | 0.968 / 1.26 / 0.831 | 0.8 / 0.931 / 0.863 | no slower |
| Q1 cold, writer (s) | 1.53 / 1.65 / 1.45 | 1.34 / 1.52 / 1.49 | no slower |
| Q1 warm (s) | 0.424 / 0.435 / 0.292 | 0.359 / 0.484 / 0.404 | no slower: **slower in 2 of 3** |
| Q1 warm, local (s) | 0.198 / 0.156 / 0.114 | 0.115 / 0.144 / 0.13 |  |
| Q1 warm over local | 2.14 / 2.79 / 2.56 | 3.12 / 3.36 / 3.11 | 1.1: **missed on both sides** |
| Q3 cold (s) | 1.17 / 1.48 / 1.2 | 1.02 / 1.09 / 1.03 | no slower |
| Q3 cold, writer (s) | 1.75 / 2.08 / 1.77 | 1.65 / 1.74 / 1.7 | no slower |
| Q3 warm (s) | 0.304 / 0.421 / 0.298 | 0.387 / 0.442 / 0.361 | no slower: **slower in 3 of 3** |
| Q3 warm, local (s) | 0.0935 / 0.164 / 0.0854 | 0.0952 / 0.12 / 0.095 |  |
| Q3 warm over local | 3.25 / 2.57 / 3.49 | 4.07 / 3.68 / 3.8 | 1.1: **missed on both sides** |
| Q6 cold (s) | 0.838 / 1.02 / 0.734 | 0.723 / 0.789 / 0.737 | no slower |
| Q6 cold, writer (s) | 1.39 / 1.61 / 1.35 | 1.41 / 1.32 / 1.33 | no slower |
| Q6 warm (s) | 0.291 / 0.358 / 0.197 | 0.344 / 0.37 / 0.39 | no slower: **slower in 3 of 3** |
| Q6 warm, local (s) | 0.0616 / 0.0915 / 0.0503 | 0.0524 / 0.0696 / 0.0594 |  |
| Q6 warm over local | 4.72 / 3.91 / 3.92 | 6.56 / 5.32 / 6.57 | 1.1: **missed on both sides** |

## dashboard, 5 million rows

| Figure | Release, runs 1 / 2 / 3 | main, runs 1 / 2 / 3 | Target |
|---|---|---|---|
| Python, p50 (ms) | 9.14 / 16 / 9.94 | 7.66 / 9.09 / 8.17 |  |
| Python, p99 (ms) | 255 / 403 / 291 | 22.4 / 25.9 / 17.9 |  |
| Python, reader peak RSS (MiB) | 457 / 459 / 458 | 177 / 177 / 176 |  |
| Python, staleness p99 (ms) | 184 / 284 / 239 | 121 / 0 / 913 |  |
| Python, p50 over local | 1.16 / 1.19 / 1.2 | 1.14 / 1.17 / 1.13 | 1.2: met |
| Python, p99 over local | 4.97 / 4.28 / 4.59 | 1.33 / 1.36 / 1.08 | 1.2: **missed in 2 of 3** |
| SQL, p50 (ms) | 9.07 / 15.3 / 9.51 | 7.4 / 9.14 / 8.22 |  |
| SQL, p99 (ms) | 311 / 451 / 269 | 25.7 / 28.1 / 17.7 |  |
| SQL, reader peak RSS (MiB) | 458 / 515 / 456 | 188 / 186 / 189 |  |
| SQL, staleness p99 (ms) | 251 / 472 / 332 | 499 / 102 / 902 |  |
| SQL, p50 over local | 1.15 / 1.13 / 1.15 | 1.1 / 1.18 / 1.14 | 1.2: met |
| SQL, p99 over local | 6.06 / 4.79 / 4.24 | 1.52 / 1.47 / 1.07 | 1.2: **missed in 2 of 3** |
| Local, p50 (ms) | 7.91 / 13.5 / 8.28 | 6.71 / 7.75 / 7.22 |  |
| Local, p99 (ms) | 51.3 / 94.2 / 63.4 | 16.9 / 19.1 / 16.5 |  |
