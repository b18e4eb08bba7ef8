# What the writer's rules cost

The fixes in [`bugs/`](bugs/) validate each commit under one permit, keep commits out of checkpoints, omit no updated value, and
count replayed index entries toward a checkpoint. This records their combined cost.

**Method.** `b5c6ab1` and `be5a5da` ran alternately, three times each, on an idle machine with 32 cores. The store was the
emulator with 50-150 ms of latency. The writer was a plain `ATTACH` with 4 threads, and the table had 2 million rows of two
`BIGINT` columns, with a primary key. The steps ran in this order. Times are in ms.

| Work | `b5c6ab1` | With the rules |
|---|---|---|
| Insert of 5,000 rows, median of 60 | 109, 98, 113 | 114, 105, 113 |
| Single-row commits a second, on 8 connections | 9.5, 9.4, 9.6 | 9.4, 9.6, 9.4 |
| `SET v = v` on all rows | 8, 10, 9 | 381, 432, 470 |
| `SET v = v + 1` on all rows | 435, 402, 477 | 299, 409, 380 |
| Twelve inserts of 125,000 rows | 3,038, 2,952, 3,208 | 4,640, 4,603, 4,568 |
| Checkpoint after an update of all rows | 705, 707, 589 | 487, 706, 672 |
| Slowest commit beside it | 840, 845, 694 | 594, 854, 762 |

An update to an unchanged value now costs as much as any other. Indexed bulk loads take 1.5 times as long, since every third
one now checkpoints. The other differences are within the spread of the latency.

The manual said that concurrent commits share a round trip. Neither build did so in this run, so that statement is gone.

## The later fixes

**Method.** `b5c6ab1` and `08b77f2` ran alternately, three times each, on the same kind of machine, store, writer and table. The
volume also had a table of 8 million hashes. The mount had default options, and a stock DuckDB 2.0.1 with 4 threads. Times are in ms.

| Work | `b5c6ab1` | With the fixes |
|---|---|---|
| Insert of 5,000 rows, median of 30 | 126, 103, 104 | 108, 106, 116 |
| Update of 1,000 rows, median of 15 | 88, 93, 103 | 105, 104, 83 |
| Delete of a quarter of the rows | 393, 428, 664 | 531, 504, 620 |
| `CREATE TABLE`, median of 5 | 109, 109, 70 | 116, 92, 130 |
| Checkpoint | 954, 1,207, 1,197 | 1,136, 1,227, 1,145 |
| `INSERT OR IGNORE` of 300,000 rows, with two unique keys | 604, 675, 597 | 1,402, 1,507, 1,149 |
| Load of 2 million `NOCASE` keys | 2,489, 2,601, 2,676 | 3,169, 3,193, 3,264 |
| One more such key, median of 15 | 124, 86, 102 | 92, 111, 83 |
| Sort of 8 million strings with a common prefix, median of 3 | 2,871, 3,119, 2,890 | 3,100, 2,599, 2,624 |
| A reader's open and first query | 486, 431, 437 | 511, 441, 400 |
| `copy` | 2,382, 2,676, 2,645 | 3,062, 2,983, 2,847 |
| `copy` again, without a change | 2,569, 2,333, 2,352 | 3,702, 4,062, 3,677 |
| `gc` | 1,058, 1,166, 1,003 | 1,196, 1,152, 1,164 |
| Mount: that insert | 118, 133, 105 | 108, 112, 104 |
| Mount: that update | 106, 116, 106 | 84, 110, 113 |
| Mount: that delete | 532, 576, 661 | 652, 631, 541 |
| Mount: `CREATE TABLE` | 94, 146, 116 | 594, 548, 541 |
| Mount: checkpoint | 977, 1,026, 971 | 1,118, 1,183, 1,002 |

Five rows differ beyond their spread: `INSERT OR IGNORE`, the load of collated keys, both copies, and a mount's schema change, which
waits for a recovery's open. MinIO's further requests were not timed.

## The optimizer's corrections

**Method.** `b5c6ab1` and `b6a99f2` ran alternately, three times each, on the same kind of machine and store, with 4 threads, the time
zone Europe/Berlin and 10 million rows. Times are in ms.

| Work | `b5c6ab1` | With the fixes |
|---|---|---|
| Key lookup | 0.81, 0.75, 0.89 | 0.84, 0.92, 0.76 |
| Sum over a left join | 48, 36, 49 | 41, 56, 36 |
| Filter on `date_trunc` | 1.7, 1.4, 2.0 | 38, 40, 24 |
| Filter on a cast to `DATE` | 21, 21, 21 | 18, 23, 15 |
| Insert of 5,000 rows | 111, 115, 108 | 107, 104, 88 |
| Upsert | 121, 85, 122 | 111, 96, 118 |
| Checkpoint | 458, 507, 398 | 408, 427, 439 |
| Mount: insert of structs and checkpoint | 465, 452, 455 | 715, 786, 762 |

Two rows differ beyond their spread. A filter on `date_trunc` now evaluates the function for the rows of five days, where DuckDB's
wrong rule replaced it by two bounds. The mount probes the structs of that checkpoint.
