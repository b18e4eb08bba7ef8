# Partial aggregates below a row group

## Problem

With [partials for whole row groups](partial-aggregates.md), `sliding` was 4.6 times faster than a local file, against a target of 20. A month's request scanned 30 row groups
for about 20 changed rows. A checkpoint then rewrote those columns, and each panel scanned them again. With the metadata of 2 TB, that took 110 to 320 ms.

## Design

- **A slice** is a run of vectors with its own partial. If a row group's partial is outdated, its valid slices are reused, and the vectors between them are scanned by `RangeScan`.
  A row group without a valid slice keeps DuckDB's scan and its read-ahead.
- **The size follows the partial.** A slice has 8,192 rows, or 32 for each byte of its entry, and each flush sets the size of the next one. A partial above about 1 kB gets no slices.
  Neither does a filter that keeps under 1 row in 64, which an equality index serves. One execution's slices get about a sixteenth of the cache.
- **Each vector has a key:** the column's content key, or a digest of the vector's replayed changes. So a growing row group costs its new rows and its last slice.
- **An edge is a vector.** The minimum and maximum of each vector of a window's column are computed once, if its blocks are in memory. One late row makes only its vector an edge.
- **Keys survive a checkpoint by comparison.** A new replica's warm-up compares up to 256 rewritten columns of row groups with the previous replica, and equal vectors keep their keys.
  The replayed changes could not prove that, because a checkpoint can have commits that the reader never saw. Keys from hashed values would make the recording hash every column.
- **That pass also carries the memo of content keys.** A query that reuses a zone asks for no key in it, so the second checkpoint dropped the memo, and a change then loaded 64 row groups' metadata.

## Measurements

All ran on 8 shared cores at a load average of 60 to 130, so they are CPU times, and one run each unless noted. The base is `d80cbf3`.

| `sliding`, Python, `--time-scale 0.5`; two alternating runs, all answers checked | Base | Slices |
|---|---|---|
| CPU per request, with the advance and the daemon, ms | 34.3; 35.2 | 19.0; 20.5 |
| Local time over ours (the local file's own times differed twofold) | 5.2; 7.4 | 7.4; 22.3 |
| Request p99, ms | 173; 210 | 30; 61 |
| Staleness p99, ms | 364; 841 | 1,149; 1,424 |
| Second execution of all panels, ms | 1,479; 2,155 | 2,146; 2,268 |
| Reader's peak RSS, MiB | 492; 501 | 504; 509 |

The local file needs 271 ms of CPU, which is 14 times ours, so the target of 20 is missed. The comparison delays a checkpoint's version by a download, which can explain part of the staleness.

One reader with serial requests, each panel after 4 or 5 commits, and a checkpoint every 20. Slices then had at least 4,096 rows, and the load was higher in their run:

| Mean CPU of a request, ms | Row groups | Slices and compared keys |
|---|---|---|
| Hour panels, which use no partials | 4.2; 4.7 | 4.9; 5.3 |
| Day: by hour; top zones | 11.8; 9.6 | 7.2; 9.9 |
| Week: by city; vans | 19.5; 17.9 | 12.3; 7.3 |
| Month: totals; by day; by vehicle | 26; 43; 72 | 9.3; 10.4; 19.8 |
| The same, first request after a checkpoint | 47-68; 79-83; 132-148 | 9-14; 10; 21-23 |
| All | 23.2 | 9.6 |
| Cache, MB | 0.9 | 9.3 |

The rows without a checkpoint show the slices by themselves. The row after a checkpoint shows the comparison, without which it would have the base's figures (not run).

| 160,000 row groups, a window of 10,000, six updates in each commit | Row groups | Slices, compared keys and the carried memo |
|---|---|---|
| First request after a commit, CPU ms | 6-19 | 5-11 |
| After each of three checkpoints, CPU ms | 85; 120; 116 | 40; 22; 27 |
| The same, wall time, ms | 126; 201; 114 | 186; 60; 94 |
| Cache, MB | 1.5 | 14.4 |

The first request on the second replica took 290 ms of CPU in both. The p99 of 70 ms needs an idle machine to be judged.

### What the comparison adds to staleness

Two readers followed one writer, one of them without partials. Each GET had a delay of 30 ms, and the load average was about 100. The medians are of eight checkpoints.

| Compared columns of row groups | From the daemon's version to the reader's, ms | Without partials | Downloaded, MiB | Without partials |
|---|---|---|---|---|
| 90, all in the window | 166 | 98 | 138 | 138 |
| 180, of which 147 are after the window's end | 266 | 100 | 216 | 135 |

Before that, both daemons took 35 to 1,004 ms to find the version. So that wait varies by more than the comparison takes, and two runs of `sliding` cannot separate them.
A column's usage has a first row and no last one, so a window in the past also has the later row groups compared.

### What remains

In a profile of the serial requests, with the polls for the commit number, binding and optimizing take 26%, and parsing 4%. Scanning takes 8%, aggregating 6%, selecting partials 4% and merging them 2%.
Each commit of `sliding` updates a row in every vector of the last 100,000 rows, so eight panels must scan those. The two hour panels do nothing else, and cost half of the mean.
**So reuse of rows alone cannot reach 20 times.** It needs plans that are reused for aggregates too.

## The recording execution

CPU time over DuckDB's plan, on 30 million rows:

| Query | Row groups | Slices of 4,096 rows |
|---|---|---|
| `count(*)`, which takes 20 ms; one `sum` | 1.6; 1.2 | 3.3; 1.8 |
| 4 groups; 250; 1,000 | 1.2; 1.2; 1.3 | 1.5; 1.4; 1.1 |
| 4,000 groups; 16,000; a million | 2.1; 1.9; 2.6 | 2.2; 1.8; 2.0 |

A slice costs about 4 µs, so the minimum became 8,192 rows. A further run then had 2.8 and 1.7; 1.4, 1.6 and 1.2; 2.4, 1.9 and 2.5. So slices make the recording of a cheap query about a third slower, and the gain from that minimum is within the noise.

- **A first execution still records nothing.** It would take at least 1.2 times DuckDB's plan, which is the limit for a query that never repeats.
- **A fault that this table found:** a query with 3 million groups took 1.7 to 2 times DuckDB's plan in every execution. Its partials exceeded the budget, and the few that it reused kept it from backing off.
  Such an execution now counts as a miss, unless it reuses as many row groups as it scans.
- **Not built:** passing unrecorded rows to DuckDB's own aggregate, so that each execution records only a part. It would bound the second execution, and delay the gain by five or more.

## What each rule prevents

Each rule was removed in turn, and a test failed.

| Removed | Test |
|---|---|
| An update's vector; a delete's vector; its rows | `test_late_change_costs_its_slice` |
| Bounds have the updates; their key has the column's values | `test_answers_follow_changes_in_slices_and_edges` |
| Bounds know of NULL | `test_slice_without_its_null_rows_is_not_reused_without_the_window` |
| The comparison of integers, floats, strings and NULLs; with the old replica's updates; it keeps the keys of changed vectors | `test_slices_survive_a_checkpoint_only_with_equal_values` |
| It reads the new column without replayed updates | `test_comparison_ignores_the_updates_that_follow_the_checkpoint` |
| It requires unchanged types | `test_column_with_a_new_type_inherits_no_keys` |
| Each vector of a slice passes; an edge is no slice; a slice ends at a vector; one above the budget is not recorded; the tail has no memo | `partials/slice_tests.rs` |

`differential --reuse --steps 60 --seeds 2 4` fails on both seeds without an update's vector, and without the comparison. In 110 s it did not detect bounds that lack the updates.
