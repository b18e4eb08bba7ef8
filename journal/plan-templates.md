# Plan templates

## Problem

A request of `tenants` took 4.3 ms of CPU time. These are the shares of a reader's samples at 75 requests a second, during ingest:

| Phase | Before, % | With templates, % |
|---|---|---|
| Parse | 3.4 | 3.7 |
| Bind; optimize; physical plan | 9; 14; 1 | 13 together, and 3.5 for keys and filling |
| Starting scans: zones, the equality plan | 7.6 | 8.7 |
| Reading rows | 17 | 21 |
| Other operators, and their states | 20 | 22 |
| Fetching and cleanup | 4 | 5 |
| Connection, snapshot hold, close | 6.5 | 4.5 |
| Python, with the load generator | 8 | 10 |
| Advancing replicas | 3 | 4 |

The second column is from a closed loop, before the gather of replayed rows. Only 2 to 3% of the requests repeat in one process and commit, so a plan must serve other values.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What is kept | The physical plan, which one statement at a time claims | The logical plan: DuckDB copies one by serializing it and binding its functions again |
| How values stay out of it | A comparison of a table's column becomes an opaque function, which the optimizer pushes into the scan. Each execution puts the comparison back | DuckDB's parameters: the pushdown invalidates them. Planning with real values and replacing them: the optimizer drops `x > 5` beside `x > 7`, and leaves no trace |
| Other values | A slot that the optimizer can see is in the key | Refusing the statement: a `DATE` column against a `TIMESTAMP` is common, and its value is the same for all tenants |
| Commits | A template is valid for one replica and version, so it may use every statistic | Hiding the statistics, which loses perfect hash aggregates and the bounds of `max`. At 85 requests a second, it could save at most 4.5% |
| A worse plan | With several scans, DuckDB's own plan is built too. The order of scans and the filtered columns of large tables must agree | Trusting the estimates: a filter that is not derived through an outer join turns a lookup into a scan of the bucket |
| Partial aggregates | A large table gets opaque filters only with an equality on a column of 256 or more values. Keys whose execution took over 5 ms are planned as before | Templates for all: partial aggregates save 6% of `tenants`, on its largest tenants |
| Connections | An allowlist of operators and bind data, since a sorted aggregate or a CTE's exchange refers to its connection | Keeping that connection alive: it owns the instance that owns the cache |

A shape's first four requests are planned as before. A shape whose misses cost more than its hits save is skipped for 32 to 1,024 requests.

## Results

Two instances in one process took turns request by request, with 80 requests for each commit and one checkpoint. Separate processes differed by 8% on this machine, whose load average was 90.
The answers of `tenants` were checked. One run each:

| CPU time for a request, ms | `templates` off | On | Ratio |
|---|---|---|---|
| `tenants` | 2.98 | 2.55 | 0.86 |
| Its cheapest panel | 1.60 | 1.01 | 0.63 |
| `rollups` | 2.83 | 2.28 | 0.81 |
| `parcels`, to which nothing is tuned | 4.51 | 4.29 | 0.95 |

## Safety rules

Each of 25 rules was removed in turn, and 22 removals failed a test of `tests/extension/test_plan_templates.py`. No test detects the other three:
discarding a plan whose opaque call the optimizer has evaluated, planning a value that the statistics exclude (which only avoids an error in another
part of the plan), and keeping a slot in the key if it is both hidden and visible. `python -m differential --reuse` sends bursts of one panel with different values.

## Wrong guesses

- I took an integer parameter for an integer literal. The binder narrows a literal to the column's type, but widens the column for a parameter. A test of error messages showed it.
- I expected the optimizer never to evaluate a function of a column. It does if the statistics say that the column is constant. The differential test found that at once.
- A larger thread cache of glibc's allocator (`tcache_count=4000`), and turning off compressed materialization or statistics, gave no gain beyond the noise of separate processes.

## Not built

[Later work](request-cpu-time.md) added the materialized CTE and the single parse, and changed the limit of 5 ms.

- Plans with a materialized CTE, which includes `count(DISTINCT)` beside other aggregates, or with a correlated subquery's join. Statements that a client has prepared.
- A pool of connections. Creating and closing one is 2.6% of the samples.
- Parsing a text only once for all its literals: 2.5%.
- Templates need the redirection of calls in the host's library, so the static build has none.
