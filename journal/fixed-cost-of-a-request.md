# The fixed cost of a request

Once the equality index has removed the scan, a dashboard request takes about 3 ms, and no part of it dominates. A reused result took 0.7 ms, nearly all of it outside the cache.
Times are CPU times with `threads=4`, on a machine whose load average was twice its core count. Requests were 2 or 3 ms apart, because a tight loop keeps the
processor's caches warm, and understates fixed costs two to nine times. Differences under 3% are noise.

## What each change gains

The panels of `tenants` and `rollups` ran in one Python reader, without ingest, with the result cache off. Variants ran at the same time. Each row has all other levers on.

| Milliseconds for each request | tenants | rollups |
|---|---|---|
| All on | 3.69 | 2.64 |
| Without `thread`, and so without short plans | 4.27 | 2.92 |
| Without `plans` | 4.22 | 3.13 |
| Without `thread`, `plans`, `parsing` and `extremes` | 4.66 | 3.38 |
| `threads=2`: all on; without `plans` | 3.70; 4.31 | 2.59; 3.14 |

| One operation, ms | Off | On | Lever |
|---|---|---|---|
| The panel with `max(created_at)`, after updates and deletes, without the other kinds of reuse | 24.9 | 3.2 | `extremes`, with about 1 ms from `thread` and `parsing` |
| Parsing a panel; copying its tree | 0.21 | 0.02 | `parsing` |
| `reader.execute` of a reused result, with 0.08 for the pause | 0.73 | 0.55 | `plans` |
| The snapshot statement, with that pause; in a loop | 0.37; 0.084 | 0.18; 0.020 | `plans` |
| Two `SET VARIABLE`s, with that pause; in a loop | 0.73; 0.38 | 0.42; 0.13 | `plans` |
| The top-N panel of `tenants` | 3.61 | 2.61 | `plans`, mostly late materialization |

During ingest, with every other kind of reuse on, the four levers together give this. Short runs alternated three times; the ranges are in parentheses.

| | Off | On |
|---|---|---|
| `tenants`, Python: CPU for each request, ms | 8.38 (8.36-8.60) | 7.57 (6.94-8.33) |
| `rollups`, `ATTACH`: the same | 6.40 (6.26-7.16) | 5.67 (5.45-6.71) |
| First execution of all nine panels: `tenants`; `rollups`, ms | 278 (260-429); 287 (257-303) | 356 (264-428); 331 (281-349) |

Such short runs also pay for building equality indexes. The machine was too busy to compare latencies. A first execution can lose 2 ms to the delay below, which does not explain those medians. Four alternating pairs of `tenants` without ingest had the opposite order: 195 to 323 ms off, and 176 to 245 on.

## The calling thread

DuckDB wakes a worker for each task, and builds operator states in each of a pipeline's tasks, even if the first has read all rows.

| Option | Verdict |
|---|---|
| `threads=1`, or `external_threads` | Instance-wide: large queries lose their parallelism |
| Choose by the optimizer's estimate | Not built. With the equality index, a scan of 55 row groups takes 6 ms, and 40 ms without |
| Run the tasks inside the submission | Not built. It would block asynchronous clients, and a streaming result still wakes a worker |
| **Queue the tasks as usual, and delay the wake-ups** | Chosen. A wrong guess costs at most the delay |

An idle task is skipped only if its sink needs no batch index. Without that rule a point query returned no row, because the skipped task kept its reserved index.

A `timerfd` delivers late wake-ups. A condition variable would wake its thread for every statement. A task on another thread, such as the read of a block, delivers them at once.

I first used one delay of 2 ms. On a busy machine preemption exceeds that, and a delay of 10 ms saved another 6% (4.09 to 3.83; 2.77 to 2.62). But each long statement would wait that long. So the delay now
follows the work of earlier statements with the same text, apart from literals: 8 ms if that was at most 5 ms, none from 20 ms, and otherwise 2 ms. An unknown text has none: a new reader's first executions took as much CPU time as those of `217cbbd`
(209 and 210 ms for nine panels), so their longer wall time was most likely this delay. The price is latency on idle cores: a statement with 5 ms of work
no longer finishes in about 3, and a long one of a usually short shape loses up to 8 ms. [Work and delay are now CPU time](request-cpu-time.md#wake-ups).

## `min` and `max`

DuckDB answers these from statistics only if no row group has an update or a delete. I expected to rewrite them as a top-1. A bound is cheaper and needs no exact statistics: any visible row bounds the maximum,
so the last one gives an optional filter. It does nothing for a column that is unrelated to the row order, or for a query with a filter or a count.

## Planning

- I expected the optimizer's passes to dominate a reused result. It was the optimizer's *constructor*, 7% of a trivial request: DuckDB builds one before each binding, for remote catalogs only.
- The Python package still binds one statement for each cursor, but the extension answers it without the planner. A call through `ctypes` would have to identify the connection by a thread-local value, which a signal
  handler can change.
- A short statement skips late materialization of a narrow, selective scan. With at most two threads, its hash aggregates start at 32 KiB instead of 2 MiB. With more threads they stay at 256 KiB, about 1% of a request:
  DuckDB then clears a table under memory pressure, and growing it afterwards would insert the cleared rows again.

## Not built

| Idea | Evidence |
|---|---|
| A pool of connections | A connection costs 6 µs in a loop, and 2% of a request's samples, much of it glibc's deferred `malloc_consolidate`, which would only move. That does not justify the risk of a leaked session |
| Reuse of plans | Binding and optimizing are 20% of a request. I took a plan to be valid only for its parameters. [Plan templates](plan-templates.md) have since refuted that |
| Skipping other passes | No pass exceeds 2.3%, and those that cannot apply total about 1%. Skipping compressed materialization would change the keys of partial aggregates |
| No read-ahead | `read_ahead_depth=0` saves 3 to 6%, but a scan does not know in advance that its blocks are in memory |
| The extension's own hooks | No hook exceeded 1.1% of a trivial request. That one split an empty setting, and is fixed |
| Allocation | glibc's `malloc` and `free` are 10 to 15%, in DuckDB's planner. Only the host can change its allocator |

## Limits

All but `extremes` redirect calls in the host's DuckDB library, so they have no effect in a statically linked host such as the CLI.

A build without the safety rules of parsing, extremes, skipped tasks and the snapshot statement failed the matching cases of `tests/extension/test_request_cost.py`. No test covers remote catalogs, other grammars,
or a client that only polls: each needs another extension or a C client.
