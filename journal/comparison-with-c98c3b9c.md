# The performance page against release `c98c3b9c`

**Question.** Did the bug fixes and the work on the tail make any figure of [the performance page](../docs/performance.md) worse?

## Method

The groups of [the page's runs](performance-figures.md) ran side by side under `taskset`, on an idle VM with 32 AMD EPYC cores and their files on tmpfs.
`c98c3b9c` and `96114bc2` alternated, three times each, with the seed 0. Every benchmark passed its checks. In the last run of `96114bc2`, the CPUs waited 37 s for the host's, and in the others under 2 s.

| | `c98c3b9c` | `96114bc2` |
|---|---|---|
| `tenants`: CPU per request; p99, ms | 4.58, 4.90, 4.68; 18.1, 17.9, 18.1 | 4.39, 4.28, 4.29; 17.8, 18.0, 17.3 |
| `rollups` | 4.35, 4.60, 4.35; 15.8, 16.6, 17.9 | 4.22, 3.97, 3.76; 13.9, 12.4, 13.9 |
| `parcels` | 7.94, 8.88, 7.96; 21.8, 26.2, 22.2 | 8.12, 7.57, 7.41; 22.7, 21.7, 22.0 |
| `sliding` | 17.5, 17.2, 16.2; 24.5, 29.7, 26.0 | 16.3, 16.5, 15.6; 25.6, 23.4, 22.6 |
| Staleness p99, ms: `tenants` | 582, 409, 264 | **806, 773, 648** |
| `rollups`; `parcels`; `sliding` | 1182, 1082, 1004; 908, 967, 244; 406, 730, 632 | 1071, 1106, 971; 1010, 262, 919; 135, 1026, 991 |
| 7% cached, p99, ms: dashboards; wide table; threads | 157, 158, 155; 596, 607, 592; 434, 433, 419 | 154, 156, 157; 582, 601, 585; 440, 429, 435 |
| Cold, s: first aggregate; lookup; commit | 0.87, 0.90, 0.87; 1.20, 1.22, 1.21; 2.67, 2.50, 2.59 | 0.79, 0.79, 0.82; 1.16, 1.18, 1.18; 2.50, 2.43, 2.51 |
| Commits a second: 1; 8 connections | 9.3, 9.2, 9.3; 72, 74, 72 | 9.3, 9.1, 9.2; 73, 73, 76 |
| 64; 256 connections | 488, 483, 473; 1110, 1013, 1042 | 486, 482, 487; 1028, 1053, 1102 |
| 4 x 50,000 rows, thousands a second | 248, 254, 260 | 258, 268, 265 |
| Slowest commit with upserts, ms | 572, 553, 783 | 589, 426, 773 |
| A standby's first commit after a kill, s | 8.5, 8.3, 8.9 | 8.5, 8.5, 8.4 |
| A replica's lag, ms: p50; max | 422, 433, 419; 785, 952, 590 | 405, 432, 428; 923, 770, 645 |
| A promotion and its first commit, s | 1.57, 1.55, 1.56 | **2.10, 2.20, 2.15** |
| 60 peers: staleness p99, ms | 427, 321, 375 | 730, 321, 232 |
| 1,000 databases: opening the writers, s | 27.9, 28.3, 28.3 | **28.6, 28.9, 28.9** |
| Request p99, ms: an active database; a dormant one's first | 7.4, 7.4, 7.7; 153, 154, 155 | 8.2, 8.2, 7.3; 155, 153, 155 |
| Idle: cores; MiB of each | 0.053, 0.053, 0.057; 2.9, 2.9, 2.9 | **0.061, 0.060, 0.079**; 2.7, 2.7, 2.7 |

## What got worse

The ranges of the bold figures do not overlap. These are the likely reasons, from the code. No measurement has isolated them.

- **The promotion.** `promote` now [checks the replica for missing objects](bugs/damaged-replica-looks-healthy.md) before it exits, which opens a reader and lists the volume. The benchmark opens its writer only after that exit.
- **The staleness of `tenants`.** A reader [builds a checkpoint's indexes before it serves that checkpoint](time-breakdown.md), so that requests need not. The figure also depends on the phase of polls and commits: the release had 355 to 818 ms in the page's runs.
- **Idle CPU.** A third of the difference is in the DuckDB processes, which used none before. The cause is unknown, as is that of the 2% in opening the writers.

## Faults and transfers, after the change of the connections' buffers

A second comparison had `b4b3165c`, with the same method. Its first run was on a contended host, whose CPUs waited 368 s, and so was the release's, with 49 s.

| | `c98c3b9c` | `b4b3165c` |
|---|---|---|
| Slowest cached lookup in an outage, s: resets | 2.1, 3.1, 2.9 | **3.3, 11.8, 11.6** |
| Silence | 31, 29, 29 | 31, 29, 29 |
| First fresh answer after it, s: resets; silence | 1.7, 2.6, 2.5; 2.8, 2.7, 2.0 | 3.1, 1.9, 2.4; 2.9, 2.5, 2.5 |
| p99, ms: no disk cache; disk stalls of 10 s | 341, 330, 327; 369, 370, 317 | 361, 336, 348; 345, 354, 334 |
| Undisturbed; 30% of 503s | 162, 163, 162; 314, 340, 333 | 173, 161, 161; 312, 347, 343 |
| Store reads a second at 30% of 503s | 19.7, 18.7, 19.4 | **20.1, 19.9, 20.2** |
| Under a request limit: cached p99, ms; reads over the limit | 11, 19, 9; 1.36, 1.36, 1.37 | 55, 12, 10; 1.33, 1.33, 1.37 |
| `tenants`: requests a second for each core | 165, 148, 187 | 143, 258, 248 |
| 7% cached, p99 of dashboards, ms | 156, 157, 156 | 159, 156, 154 |
| A commit of one row with the commit window, KB | 10.2, 10.2, 10.2 | 10.2, 10.2, 10.1 |
| Cold Q1 (`scan --scale 0.5`), s: reader; writer | 1.02, 1.01, 0.97; 1.23, 1.26, 1.23 | 1.20, 0.98, 0.98; **1.55, 1.28, 1.32** |
| The daemon's peak RSS in it, MiB | 246, 246, 232 | 207, 210, 210 |
| `load --scale 0.5`, s | 7.6, 8.5, 8.1 | 8.5, 7.1, 7.3 |

**The lookup in an outage with resets.** The benchmark's lease lasts 9 s. A request gets a snapshot with less than that left only in an outage, which now takes [12 s of failed requests](outage-definition.md).
One run each on a busy machine confirmed that the lease decides: the slowest lookup took 11.6 s with it, and 1.9 s with the default lease.

The two other bold figures differ by about 4% without contention. Their cause is unknown. The alternatives were not measured again.
