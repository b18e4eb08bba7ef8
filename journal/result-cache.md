# The result cache

**Removed.** It saved no CPU time on any benchmark, after the two further attempts at the end of this file. The parent of the commit
"Remove the result cache" is the last that has it, and `d80cbf3` has the same code. The sections before those attempts describe that design.

## Problem

About 75% of a dashboard's queries repeat, but only 2 to 3% in one process on one commit, and 7 to 10% on one machine and one commit
(`scripts/benchmark traffic`). So a result must outlive commits, and be shared between processes, to be worth keeping.

All times here come from a machine with a load average of 50 to 80 on 32 cores. Two equal runs differ by up to 20% in CPU time.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where to look up | A planner hook before the binder. A hit binds `SELECT NULL`, and skips the optimizer | A key of the optimized plan: it pays for binding and optimizing |
| The key | BLAKE3 of the serialized syntax tree, parameters, settings, search path, and the variables that were read | `ToString`, which need not be injective. xxh3, since users choose the values. All variables, since a pooled connection keeps those of other panels |
| How to record | A subclass of DuckDB's result sink, which sees batch indexes and the end of all pipelines | An operator on top of the plan: a blocking one ends streaming, and a streaming one knows no order |
| What a result depends on | Conditions from the bound plan, compared with the change log's keys | The optimized plan's table filters. A join gets filters from each side's statistics, so a new key in both tables would pass neither |
| Memory | Reservations in DuckDB's object cache, which DuckDB evicts before an allocation fails | A fixed budget outside `memory_limit` |
| Equal concurrent requests | Wait while a task of the first one runs, or for 50 ms without one | Wait for its end: a client that has not fetched its result would block the others |
| Sharing | Two requests on a connection of their own, with a timeout of 10 ms. A paused daemon costs one timeout | Shared memory: no wake-ups, but a budget and an eviction for each volume. Not built |
| `EXPLAIN ANALYZE` | Names the result, and runs the plan | Showing only the reused result hid the plan that the user asked for, and failed 11 existing tests |

A view or a generated column can read a variable as `$name`, without any catalog lookup. Such a query is not reused.

## Measurements

One thread, an aggregate over 5,000 rows, medians of 1,000 or 1,500 interleaved runs:

| Case | Time, µs |
|---|---|
| Results off | 1,135 to 1,155 |
| Hit | 263 |
| Miss that is not admitted | 1,193. It was 85 µs over, not 38, while it computed the key of its syntax tree |
| Miss that is recorded | 1,284 |
| Miss that is recorded and shared | 1,520 |

Hits in the traffic benchmarks, with every miss recorded:

| Benchmark | One process and version | Shared, one version | One process, across commits | Shared, across commits |
|---|---|---|---|---|
| `tenants` | 2 to 3% (of the trace) | 10% | 4.5% | 14 to 15% |
| `rollups` | | | | 14% |

That is near the limit. `tenants` appends 10,000 rows in each commit, with the Zipf distribution of its requests, so a request's tenant is
unchanged after three commits in only a fifth of the cases (calculated). Those tenants' queries are also the cheapest.

## A wrong guess: that every hit pays

With every miss recorded, the cache cost more than it saved: 1.04 and 1.05 times the CPU on `tenants`, and 1.15 and 1.25 times on `rollups`. For each request of
`rollups`, the keys of changed rows took 0.4 to 0.55 ms of the reader's thread, which fetches them row by row. The daemon's two wake-ups took 0.3 ms on `tenants`.

Credits that counted hits did not notice this. The balance now counts time: a hit earns its execution's duration, and a recording costs 2 ms.
One run each of `rollups` through Python, 18 to 21 s long:

| Admission | Requests recorded | Hits | CPU over results off |
|---|---|---|---|
| 1 ms, and a hit earns elapsed time | Nearly all misses | 13% | 1.36, beside other tests |
| 2 ms | About 80% | 11% | 1.14 |
| 2 ms, and a hit earns at most the process's CPU time | About 60% | 7% | 1.08 |

The last run still includes the first 256 ms of recordings in each reader. A longer run was not measured. So on these two benchmarks the cache saves no CPU; it
gains where rows change less often than queries repeat.

The balance could at first reach 2 s. A few hits of cold first executions then paid for recording nearly all of `tenants --unique-queries`, which took 1.23 times the CPU
in one run of 9 s. It is now at most 256 ms. A further run made 128 recordings in each reader, and took 1.08 times the CPU, which is within the noise.

## Safety rules

Each of 33 rules was removed in turn, and 31 removals failed a test of `tests/extension/test_result_*.py` or `test_shared_results.py`. The other two have a second
guard: DuckDB wraps a collated comparison in a function, which gives no condition, and the test's revoked transaction fails without the hit's own check.

## Not built

- Refreshing busy entries before a version is served. Each process would recompute results, of which under a tenth are requested twice on one commit. Not measured.
- Conditions from a subquery's value, as in `tenant = (SELECT ...)`. Such a result ends with any change of the table's other filtered rows.
- Queries with `now()` or `current_date`, and waiting for another process's execution.
- Scanning the appended rows' keys instead of fetching them, and sending a result with the next lookup. Both would lower the cost of a recording.

## Why it did not pay

- **A hit needs unchanged rows, and the busy tenants' rows change in every commit.** The remaining hits are the cheapest queries.
- **A recording needs the bound plan,** for its conditions. So it excludes a [plan template](plan-templates.md), which saves a third of a cheap query on nine requests in ten.
- **In `sliding`, hits hid the repeats from the partial aggregates.** Those are recorded from a query's second planning, and the cache answered that
  request. The full scans then fell into the measured phase, of only 36 requests.

| Attempt | `sliding --scale 0.2` | `tenants`, one process | `rollups`, four readers that share results |
|---|---|---|---|
| 1. Record from an exact text's third or fourth request. A repeated text bypasses its template | 1.07, where it had been 6 | 1.14, with 1% hits | |
| 2. Record only repeated statements that have no template, which are the costlier ones | | 1.05, with 0.5% hits | 1.14, with 7% hits. The readers' background threads took 2.3 times as long, for the keys of changed rows |

Each figure is CPU time over that of the same build without the cache, from one run at a load average of about 110. `tenants` alternated request by request.
Refreshing busy entries was not built: it executes a query for each commit and process, and under a tenth of the requests repeat on one commit.

What is lost: on a database that seldom changes, an exact repeat took a quarter of a tiny query's time, and far less of a long one that partial aggregates do not cover.
The removal also took the daemon's shared results and the change log's keys of rows, about 3,400 lines with their tests.
