# Four benchmarks of dashboard traffic

Each prototype of reuse gained much less on a workload that its author had not seen. So `tenants`, `sliding` and `rollups` differ in
their keys, windows, changes and ways of passing values. [The benchmarks' page](../benchmarks/README.md#dashboard-traffic) describes them.

## Decisions

- **A repeat is a viewer's refresh.** With a probability of 0.7, a request copies the one of 3 s earlier, and goes to any reader.
  Zipf's coincidences add the rest. Copying a random earlier request would concentrate a short run on a few queries, and flatter a cache of one version.
- **Without repeats, tenants stay Zipf.** Each query gets another `column <> value`, which its scan must evaluate, so neither a result nor a partial aggregate fits twice.
- **Plain `ATTACH` runs bare autocommit statements.** Reading each request's version would add three statements to a request of about 3 ms. Polls bound the
  commit instead. An answer that is one commit stale passes only if its request overlaps the 0.2 s in which the reader advanced.
- **The oracle's results are stored,** keyed by the dataset, the text of all earlier commits, and the query. Otherwise checking costs as much as the run itself.
- **The data's clock is fast.** A commit of `sliding` moves the windows by 6.5 minutes, so every window's edge is new in each second.

## Baseline: `217cbbd`

One run of `--time-scale 0.3` each, on shared cores of a 32-core VM with a load average of 20 to 57. Every answer matched.
Each cell has the Python package, and then plain `ATTACH`.

| Benchmark | CPU per request, ms | p50, ms | p99, ms | Staleness p99, s | Reader's RSS, MiB | Repeats; on one commit; also in one process |
|---|---|---|---|---|---|---|
| `tenants` | 13.1; 14.8 | 9.6; 9.4 | 87; 60 | 0.5; 1.1 | 306; 312 | 76%; 7 to 10%; 3% |
| `rollups` | 14.0; 14.0 | 15; 15 | 76; 59 | 0.9; 1.0 | 281; 312 | 78%; 11%; 5% |
| `rollups --unique-queries` | 17.0; 16.7 | 66; 47 | 648; 256 | 1.1; 0.8 | 281; 303 | None |
| `sliding` | 409; 378 | 66; 45 | 488; 364 | 0.2; 1.1 | 827; 854 | 28%; 5 to 7%; 2 to 5% |

- In `sliding`, the local file needs 259 ms of CPU for a request, and its time over ours is 0.54 and 0.74. Its floor has no ingest, no queueing and no cold buffers after a checkpoint.
  Other runs gave 0.21 to 1.15.
- **Only CPU times of alternating variants are usable on such a machine.** Two builds with the same read path gave 16.9 and 16.7 ms in one run of `tenants`, but p99s of 28 and 93 ms.
  Between runs, its CPU time ranged from 12.6 to 16.9 ms.
- **The rate search needs quiet cores.** One disturbed step caps its result. It found 27.5 requests a second for each of four cores in one run of `tenants`, and no passing rate
  on two cores in another. Neither is a baseline.

Not covered: the metadata of 2 TB, and a cache smaller than the database.

## The control: `parcels`

An independent tester (a model) wrote it before reading the code of reuse, and nothing is tuned to it. Each line is one run of `--time-scale 0.3`
that alternates `217cbbd` and the build with reuse, at a load average of 35 to 74. Every answer matched.

| Run | CPU per request, ms | Ratio | p99, ms | Reader's RSS, MiB | First execution of all panels, ms |
|---|---|---|---|---|---|
| Python | 17.7 to 10.8 | 0.61 | 19 to 30 | 226 to 219 | 81 to 117 |
| `ATTACH` | 19.8 to 12.5 | 0.63 | 32 to 31 | 246 to 251 | 140 to 197 |
| Python, `--unique-queries` | 20.3 to 10.7 | 0.53 | 63 to 45 | 238 to 224 | 102 to 174 |
| `ATTACH`, `--unique-queries` | 16.4 to 12.4 | 0.76 | 54 to 41 | 248 to 258 | 179 to 161 |

It misses the target of 0.5, and in three of four runs the limit of 1.2 for a first execution.
With repeats, the medians of `exception search` and `running invoice` rose by 40 to 60%. The likely cause is that they still build indexes in a run of 9 s:
requested alone, and so more often, each took half the time that it took with `pailfs_reuse = false`.

## Why the rate search was far below the CPU time's bound

It gave `217cbbd` 8 requests a second for each core at 16 ms of CPU time a request, and its successor 55 at 8 ms. An earlier benchmark had given `217cbbd` 85.

| Cause | Evidence | Change |
|---|---|---|
| The first step was a bound | It includes every reader's first index builds. It failed narrowly in both runs of 55, and later steps had 41 and 26 ms | Its failure no longer limits the search, which has one more step |
| The windows are long | A tenth of the requests scan 6.7 million rows, against 3% in the earlier benchmark. In `217cbbd` they take 39 ms of CPU time, and `max` another 24 for a twentieth. The p99 of one request's CPU time is 54 ms, so three overlapping ones exceed 70 ms on two cores | None: that is the workload |
| A checkpoint decides the p99 | For a second after it, the readers use 20 to 60% more CPU time, mostly to open replicas and to rebuild the copies of rewritten columns. The worst latencies of four steps in five were there | None. `--time-scale 0.3` has a checkpoint in 9 s instead of 20, so use at least 0.7 |

With `--time-scale 0.3`, the p99 at 15 requests a second is also the second slowest of 135 requests.
