# The CPU time of a request

A request of `benchmarks/tenant_fleet` took [6.4 ms on the fleet](time-breakdown.md), and 20,000 a second need 3.9. **That is missed.** The changes below save 11% of a reader's CPU time
through Python, and 14% through `ATTACH`. Its rows need about 0.1 ms, and the cheapest panel takes 1.7 here, before its cursor.

## Method

Four reader processes with four connections each ran the ten panels on 48 million orders, on four pinned cores, during ingest. Each process got 90 requests a second, a little under its share of 12,000.
The other 28 cores had a load average of 50 to 170, and one build's CPU time moved by 20% between runs. So builds ran **side by side,** with the same requests, for 20 or 27 s.
Two equal processes still differ by up to 6%. CPU time is that of the reader, with the load generator and without the daemon. The builds have no link-time optimization.
These runs checked no answers. `scripts/benchmark tenants` checked all its 13,608, and `python -m differential --reuse` 53,245 in eight seeds.

## Profile

| Phase, % of a reader's samples | Before | After |
|---|---|---|
| Parsing | 3.7 | 1.7 |
| DuckDB's planning of statements without a template | 9.2 | 2.5 |
| Creating templates | 3.5 | 5.4 |
| Finding and filling templates | 4.5 | 5.6 |
| Starting scans: zones, the equality plan | 7.8 | 9 |
| Reading rows | 13.4 | 12.6 |
| Opening and closing the cursor, without the interpreter | 9 | 9.5 |
| Python's interpreter, with the load generator | 10 | 11 |
| Worker threads, whose work is also in the rows above | 8.1 | 3.1 |

The rest is DuckDB's operators, their states and the fetch. Across all phases, glibc's allocator has 12%, and the kernel 8%, with 20 page faults for each request.
No function has 4%. Even the text of one DOUBLE takes 30 µs, so I take most of the cost for misses of the processor's caches. This VM has no counters to show it.

The mean execution of a tenant outside the busiest thousand takes 1.7 to 4.8 ms, by panel. The busiest tenant's `top products` and `top customers` take 16 ms of the calling thread. In one run
they were not the slowest 1%: two thirds of those fell into one second, and their mean CPU time was 6.5 of 60 ms.

## What each change gains

Each row is the CPU time over that of the build before it: the mean of six runs, and their range.

| Change | Ratio |
|---|---|
| One parse for all literals of a text; templates with a CTE, and their estimate of joins | 0.97 (0.95-0.99) |
| The admission of templates | 0.97 (0.94-1.00) |
| Wake-ups by CPU time | 0.98 (0.96-1.02) |
| Searching the tail by its key column | 0.985 (0.95-1.01) |
| Prefetching the gathered rows | 0.965 (0.94-0.995) |
| No read-ahead threads for a scan that the equality plan covers | Not isolated. The profile had 0.5% |

The first row's parts show in their own panels: `hourly series` fell from 2.8 to 2.2 ms, and `channels with fees` from 6.6 to 4.4. The second row's parts were measured only together.

| All changes, with the other work of the same days | `157215db` | After |
|---|---|---|
| Python, ms; three runs | 5.87; 5.84; 5.87 | 5.13; 5.23; 5.19 |
| `ATTACH`, ms; three runs | 4.90; 5.03; 4.93 | 4.25; 4.30; 4.25 |
| 760 requests a second on the four cores, alternating: ms; two runs | 4.93; 4.98 | 4.29; 4.68 |
| Their p50; p99, ms | 44; 424, and 62; 472 | 10; 379, and 23; 149 |
| `scripts/benchmark tenants --time-scale 0.3`, alternating: ms, with the daemon | 9.57 (8.32-9.62) | 7.96 (7.20-8.04) |

### Parsing

Eight requests in 21 have their values in the text. Texts of one length now share a syntax tree if they differ only inside compared integers and strings, so every offset in an error message stays right.
The parser can copy an expression elsewhere. So an entry is checked once against the parser's own tree for a text in which all those literals differ.

### Templates

- `count(DISTINCT)` beside another aggregate becomes a materialized CTE, whose buffers refer to the planning connection. Each execution now creates its own.
  Turning DuckDB's rewrite off gained only 1.5%, since the statement still had no template.
- That was because the plan differed from DuckDB's: a visible equality limits a column to one value, and a hidden one did not. The join was estimated at one row.
- **The limit of 5 ms for a short execution depended on the machine.** On a slow one, a small tenant's `top products` exceeded it, and its shape was skipped for up to 1,024 requests. It is now also four times the planning.
- A template that another connection was running meant a miss. There are now up to four copies.
- A template with several scans cost two plannings for each commit. The comparison is now repeated only if the scans have changed, or after 32 templates.
- A template that was planned for a long statement is replaced once its shape is short.

### Wake-ups

A statement's work was elapsed time. On a busy machine, waiting for a core made it look long, so it woke the workers: they took 0.3 ms for each request on quiet cores, and 1.2 on busy ones.
Work is now CPU time, and the calling thread wakes the workers between its tasks. The timer remains as a bound, at three times the delay.

At first, a statement that stayed inside one task got its workers only at that bound: after 24 ms instead of 8, or 6 instead of 2. I took that for rare, but [every scan that builds equality indexes is one](time-breakdown.md).
The timer now fires after the delay, and reads the calling thread's CPU clock. If more than a quarter of the delay is left, it waits for that remainder.
A check for each chunk would miss a build, and a wake-up for each build would miss other long tasks.

| A usually short statement that computes inside one task, 80 executions on a loaded machine | `c98c3b9c` | `c931cebc` | With the CPU clock |
|---|---|---|---|
| Time until a worker runs, ms: first decile; median | 10.8; 13.9 | 27.0; 29.7 | 11.6; 17.6 |

**The cost:** on a busy machine, the timer's thread runs up to nine times for a statement that outlasts its delay, instead of at most once. Workers that start earlier also use some CPU time.
In one run side by side, at a load average above 150, the median `top customers` took 15.8 ms of it instead of 14.4 (`c98c3b9c`: 14.4), and `month by day` 13.6 instead of 12.1 (14.8). No other panel's rose by over 0.1 ms.
That run's median latencies were equal or up to 29% higher, and mostly below those of `c98c3b9c`.

## What failed

| Attempt | Result |
|---|---|
| Templates across commits. A prototype simply ignored the version | 0.975 in two runs, and 0.98 to 0.99 without the optimizer's statistics, which a right one would have to hide. Its stale statistics also slowed one panel, so the limit may be 4%. Not worth the risk of a wrong answer |
| Smaller hash tables in one partition, for short statements with four threads | 0.99, within the noise |
| Skipping DuckDB's check for signals, and so the GIL, outside Python's main thread | 0.99 and 1.02 |
| `read_ahead_depth=0` | 1.00 |
| `threads=1`; no partial aggregates | 0.95; 1.06 |
| DuckDB's code in huge pages; glibc's heap in them | 0.99; 0.98 |
| A larger thread cache of glibc; no fast bins | 0.98; 1.03 |
| A decay of 15 s instead of 1 in DuckDB's jemalloc | 0.98, with a third fewer page faults. It would change when the host returns memory |
| A preloaded tcmalloc | **0.90,** in one run. Only the host can choose it: another library would pass our blocks to glibc's `free` |

Rows without a count of runs had one, or three for the thread cache and two for the decay.

## A suspected regression

`157215db` seemed 5 to 20% slower than `c98c3b9c`. I first measured 1.03 in the steady state, and 1.16 in `scripts/benchmark tenants --time-scale 0.3`. **Those compared a build without link-time optimization
to one with it.** With it in both, the ratio was 0.92 and 0.98 in the steady state, and 1.02 and 1.00 over a reader's first 23 s. Six windows of only 9 s gave 0.99 to 1.14. I attribute that to how many
equality indexes were built before the window, and did not show it.

## What stands in the way

- **The cursor:** Python costs 0.9 ms more than `ATTACH`. Creating the connection takes 0.25 ms, and holding the snapshot 0.3 to 0.4. A pool would need another statement to release it.
- **DuckDB's cost for each statement:** pipelines, operator states and their allocations, in many small parts.
- **Planning for each commit:** 5% at 90 requests a second in a process, and more at lower rates.
