# Partial aggregates

## Problem

A dashboard repeats a few aggregates over windows that move with each commit. A month of a table with 100 million rows took 400 to 1,300 ms of CPU each time,
although only its two ends and a few corrected rows had changed. A cache of whole results never hits there.

A prototype rewrote the plan in the optimizer, and kept partial aggregates of whole zones. It gained 70 times on its own benchmark, 8 times with late
corrections, and nothing with a tenant filter.

## Design

`pailfs_duckdb::partials` has the terms and the invariants, and `extension/cpp/reuse/partial_aggregates.hpp` the shape of the plan.

- **Three levels,** and since then [slices](partial-slices.md). A request descends from the regions of the [zone maps](zone-maps.md) to zones and row groups, and stops where it finds a partial. A late change
  costs its row group, and the merge of one zone and one region. Only the columns that the query reads count.
- **The scan selects, not the optimizer.** The joined inputs have been read by then, so their rows can be in the key, whatever plan produced them. A join with one row
  that only bounds a column, as in `time >= (SELECT ...)`, becomes a window. The prototype scanned joined tables itself, and supported no subquery.
- **Keys of rows.** A zone has an id for its stored pointers, which only the next checkpoint inherits. A row group has the content keys of its columns and a digest of
  its visible rows, so it survives skipped checkpoints and takeovers, and a checkpoint that only stores its deletes. A replayed change is identified by its rows and new
  values, so both replicas of a reader agree on it. With a counter for each replica, every change would be scanned twice.
- **States are bytes.** A partial is one string of group values and raw aggregate states, and the upper aggregate is the original function with its `combine` as the update.
  So no function is bound again, and `avg` of a DECIMAL works. The prototype's vectors were charged 512 bytes for each column of an entry; 40,000 row groups now take 5.3 MB.
  The price is that no state may have a pointer, which excludes `min` of a string.
- **An own first stage.** The prototype added the unit as a group, which turned an ungrouped aggregate into a grouped one, and took up to 2.3 times as long to record.
  Each thread now empties one small hash table whenever the row id leaves its row group.
- **Admission.** The first plan of a query is DuckDB's. A query backs off if its first stage keeps more than an eighth of its rows, if it uses an index, if a join has far more rows than estimated, or after four
  executions that reused nothing.
- **Pages.** A cache entry has the partials of one level for 8 million row ids, and two generations of each. Entries keyed only by content would fill the whole budget with
  outdated partials, and add it to the RSS.

## Measurements

Each figure is one run with `threads=4`, on 12 shared cores at a load average of 45 to 110. So CPU times and counts are reliable, and latencies are not.
**Both targets are missed:** 20 times a local file on `sliding`, and a p99 of 70 ms with the metadata of 2 TB whenever more than 1% of requests follow a checkpoint.

| `sliding`, Python, `--time-scale 0.7`; all answers checked | Local file | Release | Partials alone | With the result cache |
|---|---|---|---|---|
| CPU per request, with the advance and the daemon, ms | 233-259 | 409 | 28 | 109 |
| Local time over ours | | 0.54 | 8.5 | 2.3 |
| p50 of the three month panels, ms | 289; 589; 589 | | 16; 37; 48 | 14; 26; 41 |

The release's figures are those of [the baseline](traffic-benchmarks.md). In the last column, the result cache answers the benchmark's warm-up, which repeats equal queries.
Each reader's two full scans of a panel then fall partly into the measured 21 s. They happen once, so the column before it is the steady state.

One reader, with requests one at a time, and no result cache:

| CPU of a request, ms (scanned row groups) | Full scan that records | After 1 commit | After 4 commits, and a checkpoint every 20 |
|---|---|---|---|
| Month: totals | 400-890 (545) | 7 (7) | 54 (30) |
| Month: by day | 820-870 (545) | 13 (7) | 64 (30) |
| Month: by vehicle, with a subquery | 1,220-1,340 (545) | 20 (7) | 98 (30) |
| Week: by city, with a join | 210-330 (129) | 9 (4) | 24 (8) |
| Day: by hour, with late inserts in half of its row groups | 55-93 (21) | 27 (10) | 33 (8) |

What remains is the scan of changed row groups, at 0.7 to 2 ms each, and 2 to 3 ms of fixed cost. The hour and day panels are near that cost already, which keeps the ratio of
the whole mix below about 17 (calculated).

| 160,000 row groups; six updates of random rows in each commit | Window of 40,000 row groups | Of 10,000, with two later changes |
|---|---|---|
| First execution; second, which records, CPU s | 9.6; 17.7 | 3.9; 2.6 |
| p50, ms | 2.4 | 2.0 |
| First request after a commit, ms | 13-56 | 6-16 |
| First request after a checkpoint of 12 commits: ms; CPU ms | 243-321; 260 | 110; 184 |

The two changes, measured only together: a chunk's row ids are checked at once, and a row group without deletes gets no digest of its vectors. With 10,000 row groups, the
second execution took 4.3 s of CPU before them, and the request after a checkpoint 200 ms, in a build whose switches for removing rules added about 10 ms. That request scans 66 rewritten row groups from cold blocks, and looks up the keys of 4,200.
The last answer with 40,000 row groups equalled that without reuse.

| `tenants`, CPU per request, ms | Off | On |
|---|---|---|
| One mid-sized tenant, repeated, without the equality index | 14.2 | 4.9 |
| The benchmark, with all other reuse on | 8.16 | 8.03 |
| The benchmark with `--unique-queries` | 5.86 | 5.89 |

In a run of 9 s, most tenants are still recording: the readers reused 480 row groups, and scanned 2,770 for partials.

## What each rule prevents

Each rule was removed in turn. The tests are in `tests/extension/test_partial_aggregates.py`.

| Removed | Fails |
|---|---|
| A replayed update, or a delete, changes the keys; also that of the region | `test_late_change_costs_its_own_row_group` |
| A zone's key has the stored deletes; a row group's has its visible rows | The same |
| An update's key has its values | `test_updates_of_one_row_differ_by_their_values` |
| Only the next checkpoint inherits a zone's id | `test_skipped_checkpoints_can_reuse_pointers_and_blocks` |
| An undecided window, another range, or another filter is in the key | `test_similar_queries_share_no_wrong_partial` |
| A bound needs exactly one joined row, whose columns have no other use | The same |
| A join above the aggregate does not filter the scan | The same |
| The key says that a window rejects NULL | `test_window_that_rejects_null_is_in_the_key` |
| The joined rows are in the key | `test_answers_follow_every_kind_of_change` |
| The settings are in the key | `test_settings_are_in_the_key` |
| Only deterministic expressions; no FULL join; no recursive CTE | `test_other_queries_run_as_in_stock_duckdb` |
| A row group whose rows exceeded the budget is not recorded | `test_partials_above_the_budget_are_not_recorded_in_part` |
| A local time has a margin of a day, and needs the Gregorian calendar | `test_window_of_local_times_can_slide` |
| The top-N's filter is removed. Another input of a union can set its bound before the scan | `test_top_n_whose_bound_precedes_the_scan_leaves_no_partial_incomplete` |
| A range of floating-point values is no window | `test_range_of_floating_point_values_is_no_window`, by its counters |
| Nothing is selected without the joined rows | `test_join_with_an_underestimated_build_side_returns_to_the_stock_plan` |
| No memo for the tail's keys | `keys_of_the_tail_are_not_memoized`, in Rust |

One rule has no such test: a filter of several columns in the scan is in the key. DuckDB 2.0.1 uses one only to skip row groups, and keeps the condition above the scan.
So the key has the condition twice, and `test_similar_queries_share_no_wrong_partial` would need the rule only if DuckDB dropped the upper one.

## What failed

- **A window from a subquery first reused nothing** in a grouped query. DuckDB's projection for compressed groups copies every column, also the unused bound, so it
  looked like an operand. Uses are now counted through copies.
- **Most ways to write a window were no scan filter.** `time >= now() - INTERVAL 30 DAY` casts a TIMESTAMP column, and stays above the scan, as does `time::DATE >= ...`.
  The benchmarks have neither. A list of 25 query forms found this, and that the allowlist refused every `date_trunc` of a TIMESTAMPTZ.
- **One unexplained miss.** A join whose sides the reader swaps reused nothing in 1 of 20 rounds of the tests under load, with right answers. It did not recur in 220 further runs,
  which all had the same estimates. One possible cause was found by reading: a key that shared its only slot of the request counts with another busy key was never admitted.
  Keys now have two slots. That this was the cause is not shown, but its probability fits: about three other keys are counted between two requests, so each of a round's
  50 queries lost its only slot once in 20,000 runs, or one round in 400. With two slots that is below one round in a million. Reading found no dependence on the order of threads.
  With two slots, each of 1,656 variants of that join reused partials in its third execution.
- **A wrong guess:** that `(SELECT max(time) FROM t)` was refused for its row estimate. The probe had changed the interval in each execution, which is another query.

## Not built

- **Other aggregates and operators:** `min` and `max` of strings, `arg_max`, `median`, `count(DISTINCT)` beside another aggregate, `SELECT DISTINCT`, and nested columns.
- **Recording in the first execution.** It would save each reader one full scan of each query. But the keys load metadata before the scan starts, which would slow a cold query that
  never repeats. Hits of the result cache could pay for it.
- **Sharing between processes.** Each reader records its own partials, at the cost of one more scan.
