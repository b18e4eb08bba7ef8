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
