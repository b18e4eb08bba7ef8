# The cache and reader targets, against the release and the baseline

"Final" is `8591af1`, the release is `2460cd4`, and the baseline is `38c907f`. "Before" is main before the last tuning: `77c24d1` in series A, and `2398806` in series B.

## Method

Each series had a new VM of 32 cores (AMD EPYC) that ran nothing else, and three runs of each side. In A and B the sides alternated, the release first.
Series C ran only the final commit, so **it did not alternate with the release**. The release ran main's benchmark code and emulator, with its own binary, extension and Python
package. The baseline ran its own benchmarks, through its mount. Stores and caches were in /dev/shm. Every run of main passed its answer checks.

The cells of a column ran at the same time, and the benchmarks of a cell in order. `benchmarks/README.md` has their arguments; each also had `--no-peers`.
A wrapper ran the two sizes of `database-shape` separately, the small one with `--time-scale 0.3`. `cold-lookup` had `--repeats 1`.

| A | B | C |
|---|---|---|
| 8 CPUs: `peer-throughput` | 10: large shape | 8: `peer-throughput`, `scan`, small shape |
| 12: `cache-miss`, `dashboard`, `commit` | 6: `uuid-ingest` | 12: `cache-miss`, `dashboard`, `long-queries`, large shape |
| 6: `shared-cache` (Zinfandel, threads) | 4: `cold-writer` at scale 1 | 6: `shared-cache` (all three), `commit` |
| 6: `shared-cache` (wide), `scan`, `cold-lookup` | 12: `long-queries`, small shape, `reader-overhead` | 6: `uuid-ingest`, `cold-writer`, `reader-overhead`, `cold-lookup` |

The release's side had fewer benchmarks at a time, and in A its `dashboard` and `commit` had 8 CPUs.

**The host had other tenants.** The vCPUs waited for 69 / 36 / 8 s in A (release: 1 / 233 / 0), 8 / 30 / 22 s in B (76 / 3 / 1), and 34 / 3 / 32 s in C.
C also used 1.3 times the CPU time per second of A. Its runs 1 and 3 have slower floors than its run 2.

## A cache of 7%

Each cell has runs 1 / 2 / 3. The release's four figures with a star are from [an earlier series](reader-speed.md) on the same kind of VM, because its `cache-miss` failed
here after the cold lookups: the wrapper started the workers in the release's checkout. The release has no peers.

| Request p99, ms | Release | Before | Final | Target |
|---|---|---|---|---|
| Zinfandel | 225 / 253 / 219 * | 159 / 157 / 155 | 166 / 154 / 160 | 160: **missed in run 1** |
| Beside a scan | 757 / 799 / 808 * | 159 / 162 / 161 | 163 / 159 / 161 | 1.2 times |
| Wide | 4137 / 4414 / 4290 * | 677 / 667 / 676 | 606 / 602 / 607 | 700 |
| Beside a scan | 9557 / 10221 / 10148 * | 676 / 675 / 664 | 630 / 631 / 651 | 1.2 times |
| Message threads | | 627 / 630 / 632 | 461 / 444 / 455 | |
| Beside a scan | | 665 / 672 / 652 | 474 / 444 / 445 | 1.2 times |
| Zinfandel, 60 peers | | 25 / 22 / 23 | 41 / 16 / 39 | 35: **missed in runs 1 and 3** |
| Its floor, all cached | | 26 / 20 / 21 | 38 / 17 / 40 | |
| One killed | | 22 / 25 / 22 | 31 / 16 / 28 | 70 |
| And one hung | | 20 / 22 / 26 | 36 / 19 / 31 | 70 |
| And one partitioned | | 24 / 23 / 20 | 32 / 18 / 23 | 70 |
| Wide, 60 peers | | 88 / 64 / 58 | 59.5 / 70 / 53 | 60: **missed in run 2** |
| Its floor | | 57 / 35 / 30 | 33 / 39 / 34 | |
| One killed | | 79 / 190 / 62 | 67 / 58 / 47 | 120 |
| And one hung | | 124 / 184 / 179 | 56 / 68 / 55 | 120 |
| And one partitioned | | 187 / 189 / 184 | 59 / 93 / 63 | 120 |
| Message threads, 60 peers | | 223 / 162 / 268 | 180 / 62 / 43 | |
| Its floor | | 43 / 32 / 66 | 46 / 28 / 43 | |
| One killed | | 46 / 48 / 169 | 27 / 40 / 41 | |
| And one hung | | 76 / 147 / 166 | 71 / 39 / 33 | |
| And one partitioned | | 146 / 154 / 167 | 41 / 42 / 34 | |

The message threads were added as the untuned schema, but the last tuning measured them too. A phase with peers has about 1,080 requests for Zinfandel, and 360 for the others.

| | Release | Before | Final | Target |
|---|---|---|---|---|
| Requests a second at a p99 of 50 ms | | 275 / 275 / 375 | 175 / 300 / 175 | |
| The local file's | | 375 / 275 / 375 | 275 / 400 / 325 | |
| Ratio | | 0.73 / 1.0 / 1.0 | 0.64 / 0.75 / 0.54 | 0.8: **missed** |
| Cold lookup, Zinfandel, ms | 1116 / 1182 / 1058 | 781 / 740 / 763 | 652 / 676 / 736 | |
| Wide, ms | 2867 / 3014 / 3009 | 778 / 717 / 735 | 694 / 689 / 690 | |
| Message threads, ms | 2002 / 2308 / 2091 | 755 / 638 / 647 | 631 / 571 / 584 | |
| Their bytes over their blocks, in every run | 0.42; 4.18; 0.50 | 0.42; 0.88; 0.51 | 0.42; 0.88; 0.51 | 1.3 |
| `cold-lookup` by key, round trips | 16.7 / 16.7 / 16.6 | 4.8 / 4.9 / 4.6 | 4.7 / 4.6 / 4.6 | |
| Its merging checkpoint, s | 5.3 / 5.1 / 5.1 | 2.1 / 2.3 / 2.1 | 0.95 / 0.84 / 0.93 | 3 |

**The throughput fell between A and C, and the cause is not known.** Both runs with 175 failed the step at 200 a second (137 and 55 ms), which ran beside the other
benchmarks, in the two runs with host contention. The bisection never repeats a step, and the 59 peers may run on the measured CPUs too. The two
commits were not timed alternately there. [A request's CPU time](shared-cache.md#the-cpu-time-of-a-request) alone predicts 0.81.

`77c24d1` and `459b5d3` then ran alternately, with nothing beside them, in three steps of 12 s up to 480 requests a second. The medians are equal, but the ratio to local was lower in
all three pairs. A step is 60 a second, and local's own runs vary by more, so a small regression is still not excluded. The performance page has the second row.

| Requests a second; local | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `77c24d1` | 420; 360 | 240; 180 | 300; 300 |
| `459b5d3` | 240; 360 | 300; 360 | 360; 420 |

## Readers and the writer

The release's large shape was not run: [its readers are overloaded](reader-speed.md), and seven of them take 35 GiB.

| | Release | Before | Final | Target |
|---|---|---|---|---|
| 160,000 row groups: p50, ms | | 6.7 / 6.9 / 6.8 | 6.7 / 6.5 / 6.9 | 15 |
| p99, ms | | 23 / 23 / 23 | 22 / 28 / 21 | 0.2 times local |
| Local p99, ms | | 575 / 499 / 506 | 652 / 556 / 573 | |
| Staleness max, s | | 1.9 / 2.0 / 1.8 | 1.7 / 2.3 / 1.7 | 3 |
| CPU for a commit, ms | | 18.5 / 18.5 / 18 | 20 / 19.5 / 20 | 25 |
| For a checkpoint, ms | | 1159 / 1251 / 1052 | 1310 / 1344 / 1206 | 1,500 |
| Peak RSS, MiB | | 983 / 989 / 761 | 735 / 734 / 713 | 1,024 |
| Slowest commit, s | | 3.6 / 3.6 / 3.9 | 3.5 / 4.3 / 4.3 | 5 |
| Roughly ordered: p50, ms | | 18 / 19 / 18 | 18 / 17 / 19 | 15: **missed** |
| p99, ms | | 47 / 46 / 41 | 81 / 69 / 50 | 0.2 times local |
| Local p99, ms | | 591 / 599 / 563 | 669 / 662 / 610 | |
| Staleness max, s | | 2.1 / 2.5 / 1.9 | 1.9 / 2.9 / 1.9 | 3 |
| CPU for a checkpoint, ms | | 1252 / 1494 / 1269 | 1473 / 1609 / 1437 | 1,500: **missed in run 2** |
| Peak RSS, MiB | | 1289 / 1293 / 1295 | 886 / 902 / 900 | 1,024 |
| 32 row groups: p50 over local | 1.11 / 1.13 / 1.19 | 1.12 / 1.10 / 1.13 | 1.10 / 1.11 / 1.12 | 1.2 |
| p99 over local | 0.76 / 0.65 / 0.61 | 0.51 / 0.59 / 0.62 | 0.63 / 0.57 / 0.69 | 1.2 |
| Roughly ordered, p99 over local | 1.34 / 1.82 / 1.74 | 1.48 / 1.38 / 1.16 | 1.32 / 1.35 / 1.01 | 1.2: **missed in runs 1 and 2** |
| `dashboard`, Python: p99, ms | 58 / 96 / 64 | 17 / 24 / 15.5 | 25.6 / 20.4 / 17.8 | 1.2 times local |
| SQL | 63 / 57 / 41 | 16.5 / 23.7 / 15.7 | 24.6 / 20.3 / 17.1 | 1.2 times local |
| Local | 17.5 / 33 / 17.3 | 14.8 / 20 / 13.7 | 21.9 / 18 / 15.3 | |
| 50 million UUIDs, Python: RSS, MiB | 6178 / 6108 / 7758 | 214 / 218 / 215 | 218 / 212 / 211 | 400 |
| SQL | 7675 / 6682 / 6332 | 236 / 224 / 227 | 233 / 222 / 218 | 400 |
| Staleness p99, Python, ms | 9016 / 3738 / 5583 | 853 / 924 / 909 | 867 / 746 / 851 | 1,200 |
| SQL | 8961 / 4723 / 5192 | 694 / 903 / 867 | 940 / 972 / 884 | 1,200 |
| Request p99 of about 240, Python, ms | 2976 / 155 / 245 | 33 / 180 / 69 | 309 / 45 / 346 | |
| Slowest commit, s | 4.7 / 2.7 / 2.6 | 2.5 / 2.8 / 2.8 | 5.3 / 2.8 / 3.1 | |
| p99 beside long queries, over none | 1.35 / 1.52 / 1.41 | 1.41 / 1.40 / 1.48 | 0.90 / 1.03 / 0.98 | 1.2 |
| Cold writer's slowest commit, s | 6.6 / 5.2 / 6.1 | 5.0 / 4.9 / 4.9 | 1.3 / 1.4 / 1.3 | 3 |
| The local file's | 6.3 / 4.3 / 4.0 | 4.1 / 3.9 / 4.2 | 4.0 / 4.8 / 4.7 | |
| Threads, in every run | 261 | 21 | 21 | 64 |
| `reader.execute` over `ATTACH` | 1.55 / 1.50 / 1.47 | 1.38 / 1.39 / 1.39 | 1.37 / 1.39 / 1.39 | 1.3: **missed** |

- **The long queries' gain is [a change of the control](long-queries.md),** and not of the product: the reader without them went from 26 to 34 ms. The release ran only with the old control.
- The cold writer's file had 7 GB in B, and 16 GiB in C. The large shape's writer starts with an empty cache of the default size, which holds that shape's whole file.
- The release's first `reader-overhead` failed to delete its directory, after its measurements.

## Transactions and TPC-H

| | Baseline | Release | Before | Final |
|---|---|---|---|---|
| Transaction p50, ms | 125 / 154 / 128 | 131 / 126 / 127 | 132 / 136 / 134 | 151 / 136 / 128 |
| p99 | 180 / 286 / 213 | 182 / 190 / 208 | 180 / 188 / 182 | 209 / 190 / 180 |
| Local p50 | 25 / 35 / 21 | 25 / 27 / 25 | 21 / 29 / 23 | 36 / 24 / 25 |
| Q1 cold, s | 1.71 / 1.76 / 1.77 | 0.82 / 1.24 / 0.83 | 0.80 / 0.86 / 0.82 | 0.80 / 0.74 / 0.76 |
| Q3 | 2.09 / 2.20 / 2.15 | 1.08 / 1.15 / 1.06 | 1.10 / 1.06 / 0.98 | 1.02 / 0.99 / 1.12 |
| Q6 | 1.81 / 1.77 / 1.73 | 0.74 / 0.74 / 0.76 | 0.79 / 0.84 / 0.69 | 0.76 / 0.74 / 0.74 |
| Q1 on a warm daemon, query only, ms | | 129 / 271 / 124 | 156 / 178 / 166 | 152 / 144 / 155 |
| Local | | 121 / 144 / 116 | 109 / 127 / 106 | 116 / 99 / 113 |
| Q3 | | 123 / 173 / 110 | 142 / 178 / 140 | 150 / 177 / 160 |
| Local | | 94 / 113 / 81 | 90 / 113 / 94 | 103 / 107 / 103 |
| Q6 | | 76 / 80 / 72 | 121 / 140 / 101 | 112 / 104 / 135 |
| Local | | 48 / 48 / 47 | 50 / 58 / 51 | 48 / 55 / 59 |

**A first scan on a warm daemon is 18 to 47% slower than in the release,** and misses 1.1 times a local file. [The socket's copies](attach-time.md#a-scan-on-a-warm-daemon) explain
the miss, but the release has them too, so the regression has no known cause. A repeated scan in one process was not measured.
