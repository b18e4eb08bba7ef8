# pailfs against a local file, ClickHouse and DuckLake

## Problem

An earlier script ran the main job once on each system, on a shared machine. At a p99 of 100 ms it gave pailfs 160 requests a second, ClickHouse 60 and a local file 200.
The target became twice the local file's rate, and five times the best bucket system's.

**The first target is met, at 2.5 and 3.8 times. The second is missed, at 1.7 and 4.0 times.**

## Design

| Question | Choice | Why |
|---|---|---|
| A driver of its own, or that of `tenants` | The latter | The arrivals, the phases, the rate search and the oracle exist once. The script's model in NumPy could check only its own four queries |
| The workload | The script's shipments, and `tenants` | pailfs was tuned to `tenants`, and not to shipments. ClickHouse has no transaction over several tables, so the two panels with subqueries are left out for all |
| ClickHouse's server | chDB 26.12, its makers' embedded engine | conda-forge had no server, and Debian's is 18.16, which predates disks on S3. A server would add a network hop, and lose the Python process |
| Reader processes | One, with 8 connections | The local file can have only one, and one process shares its caches as a server does |
| An answer's commit | Between two polls, 0.2 s apart | It needs no transaction. The polls also give the staleness. They cost DuckLake the most, since each one queries PostgreSQL |
| ClickHouse's changes | Signed rows, which a copy in DuckDB computes before the phase | It favors ClickHouse: a real writer must read the old rows |

## Method

The commit is `9767021`, with link-time optimization, on a VM with 32 AMD EPYC cores. All files were on tmpfs, which makes the syncs of the local file and of PostgreSQL free.
Six configurations ran side by side under `taskset`, each with `--time-scale 0.5 --repeats 1`, the seeds 1 to 3, and three CPUs for its reader.
The writer and the store had two more CPUs, or three for DuckLake and for ClickHouse with one thread.

The VM's CPUs waited for the host's for 1, 92 and 13 s in the runs of shipments, and for 1, 271 and 1 s in those of tenants, against 3,100 to 4,100 s of CPU time.
None of the 1.14 million answers was wrong.

"ClickHouse" has one thread for each query and synchronous reads, which is now the benchmark's default. "Its defaults" has three threads and the pools for reads.

## Shipments

| | pailfs | Local | Local, `threads=1` | ClickHouse | Its defaults | DuckLake |
|---|---|---|---|---|---|---|
| Requests/s at a p99 of 100 ms | 652, 698, 633 | 233, 306, 264 | 230, 226, 216 | 376, 376, 355 | 296, 263, 200 | None |
| CPU per request there, ms | 2.5, 2.7, 2.6 | 9.6, 8.1, 10.0 | 8.2, 7.5, 9.2 | 6.1, 6.3, 7.1 | 8.2, 9.1, 10.3 | |
| Answers/s under overload | 579, 628, 614 | 356, 425, 348 | 346, 461, 397 | 470, 485, 449 | 287, 294, 257 | 24, 27, 25 |
| At 10/s: p50, ms | 4.0, 3.3, 3.8 | 3.9, 3.2, 3.7 | 3.5, 2.9, 3.3 | 7.7, 7.7, 7.6 | 9.8, 8.3, 9.5 | 95, 80, 95 |
| p99, ms | 26, 15, 18 | 27, 21, 25 | 25, 24, 25 | 33, 54, 29 | 35, 31, 27 | 468, 545, 516 |
| Commit p50, ms | 146, 126, 143 | 44, 28, 31 | 32, 24, 29 | 840, 862, 857 | 863, 842, 859 | 342, 288, 345 |
| Slowest commit from its schedule, s | 0.20, 0.20, 0.19 | 0.15, 0.12, 0.15 | 0.11, 0.12, 0.17 | 1.05, 1.06, 1.05 | 1.06, 1.05, 1.06 | 3.0, 2.5, 2.8 |
| Staleness p99, s | 0.98, 1.07, 0.74 | 0 | 0 | 2.7, 2.8, 2.7 | 2.9, 2.9, 2.8 | 0 |
| Cold: first answer, s | 0.70, 0.72, 0.59 | | | 5.2, 5.6, 5.2 | 5.3, 5.2, 5.1 | 0.78, 0.54, 0.58 |
| Cold: all panels, s | 1.2, 1.1, 1.1 | | | 6.5, 7.0, 6.6 | 5.7, 6.0, 5.7 | 1.7, 1.4, 1.9 |
| Reader's peak RSS, MiB | 1544, 1589, 1564 | 1050, 1074, 1049 | 1039, 1056, 1045 | 3978, 5072, 3937 | 4019, 4019, 4001 | 1392, 1418, 1397 |
| Median store requests/s: writer; reader | 4.1; 1.3 | | | 10.7; 9.6 | 10.7; 9.5 | 4.4; 4.7 |
| Median upload, MB/s | 0.42 | | | 0.79 | 0.79 | 2.0 |

## Tenants

| | pailfs | Local | Local, `threads=1` | ClickHouse | Its defaults | DuckLake |
|---|---|---|---|---|---|---|
| Requests/s at a p99 of 100 ms | 819, 554, 827 | 193, 137, 233 | 213, 125, 217 | 216, 161, 205 | 149, 104, 151 | None |
| CPU per request there, ms | 2.8, 3.7, 2.6 | 10.9, 14.0, 10.0 | 9.2, 13.4, 7.8 | 8.5, 9.9, 8.0 | 13.4, 14.8, 12.2 | |
| Answers/s under overload | 973, 658, 979 | 296, 217, 312 | 305, 216, 263 | 385, 363, 425 | 253, 200, 252 | 30, 29, 27 |
| At 10/s: p50, ms | 3.0, 3.7, 3.0 | 5.2, 6.5, 5.2 | 5.9, 7.3, 5.7 | 8.6, 12.8, 8.5 | 9.6, 17.3, 10.0 | 108, 128, 106 |
| p99, ms | 17, 22, 19 | 37, 35, 29 | 63, 53, 46 | 22, 38, 34 | 23, 44, 36 | 485, 389, 530 |
| Commit p50, ms | 122, 140, 133 | 19, 27, 19 | 18, 24, 19 | 453, 469, 454 | 448, 463, 453 | 1047, 1289, 968 |
| Slowest commit from its schedule, s | 0.19, 0.21, 0.18 | 0.35, 0.41, 0.33 | 0.70, 0.84, 0.68 | 0.61, 0.59, 0.59 | 0.59, 0.63, 0.61 | 27, 41, 25 |
| Staleness p99, s | 0.23, 1.01, 0.19 | 0 | 0 | 2.5, 2.7, 2.6 | 2.8, 2.5, 2.8 | 0 |
| Cold: first answer, s | 0.70, 0.79, 0.65 | | | 2.2, 2.0, 2.0 | 2.1, 2.1, 2.1 | 0.94, 1.02, 0.92 |
| Cold: all panels, s | 0.93, 1.05, 0.88 | | | 2.6, 2.7, 2.6 | 2.4, 2.5, 2.5 | 1.6, 2.1, 1.8 |
| Reader's peak RSS, MiB | 897, 857, 912 | 506, 515, 526 | 503, 477, 516 | 2705, 2666, 2722 | 2769, 2705, 2752 | 871, 861, 891 |
| Median store requests/s: writer; reader | 4.3; 1.7 | | | 5.7; 4.7 | 5.7; 6.7 | 4.3; 1.6 |
| Median upload, MB/s | 1.29 | | | 0.65 | 0.72 | 0.34 |

DuckLake's writer did not sustain a commit each second on tenants, so its requests and its upload belong to less ingest.

## Where pailfs loses

- **Commits** take 4.7 and 7 times as long as on a local file in memory. That is the round trip to the store.
- **Staleness** is up to 1.1 s. The local file and DuckLake have none.
- **The first answer** on shipments takes 0.70 s against DuckLake's 0.58. The ranges overlap, and pailfs finishes all panels sooner.
- **Memory,** with the daemon, is 1.5 and 1.7 times the local file's, and 1.12 and 1.03 times DuckLake's.
- **The upload** on tenants is twice ClickHouse's. pailfs had a checkpoint every 20 s.
- **The median** of shipments at 10 requests a second is 3.8 ms, against the local file's 3.7, or 3.3 with one thread.

## Wrong guesses and open questions

- The script's 60 requests a second for ClickHouse made five times look near. On an idle machine, with dictionaries and one thread for each query, it serves 376.
- On a machine with a load average of 230, no setting of ClickHouse changed a query's CPU time beyond the noise: the read method, the threads, the column caches, or reading in order.
  On the idle one, one thread and synchronous reads together gave 1.4 times the rate. Their separate gains are unknown.
- I expected ClickHouse's tail to be the download of each new part. A small part is one object by default, and its p99 of 33 ms is below one round trip.
- An explicit `CHECKPOINT` of the local file failed while a request had an older snapshot. It now has automatic ones, so a step of its search can miss a checkpoint.
- **Unexplained:** under overload on shipments, pailfs answers fewer requests (614 a second) than at its passing rate (652), and half of what its CPU time allows. In one run it also dropped requests at 722 a second.
  A lock in the one reader process would fit. It was not profiled, and it is the first thing to examine for the missed target.
- DuckLake missed 100 ms even at one request a second. It was not tuned beyond the script's settings. With inserts as Parquet files, the script had a p99 of 565 ms instead of 665, and its writer fell behind.
