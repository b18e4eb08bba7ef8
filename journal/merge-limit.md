# A limit on a checkpoint's merges

## The problem

Each checkpoint ends a row group, and DuckDB later merges the small ones into row groups of 122,880 rows, up to three at a time. One thread reads,
compresses and writes a merge, while the vacuum lock blocks every `INSERT`. With rows of 1 KB, a fleet's writer stalled for 7 to 16 s about every 120 commits.
The [prefetch](lookup-prefetch.md) had removed the wait for the bucket. What remained is CPU time: a local file stalls nearly as long.

## Decision

For the duration of a checkpoint, a table's row group size is halved until no predicted merge has more than 20 MiB of stored blocks.

- The size changes in `OnCheckpointStart`, under the vacuum lock, and is restored in `OnCheckpointEnd`. Inserts and bulk loads keep the full size.
  That hook also covers the checkpoint of a `DETACH`, which would otherwise merge 100 of the smaller row groups at once.
- No state is stored. The merge that was too large stays in the table, so every later checkpoint and writer finds the same size.
  An estimate of the row width was rejected for that reason: each change of it would merge all row groups of the previous size.
- Row groups above the reduced size are never merged, so their deleted rows would stay. If a quarter of the rows that DuckDB would merge are
  deleted, the checkpoint has no limit, and takes as long as before.

| Option | Outcome |
|---|---|
| Merge in the background | Not built. Inserts wait for the vacuum lock, so it needs a second implementation of the merge |
| Skip the merges of a checkpoint that would be large | Not built. The switch is for the whole database, and the large merge stays first forever |
| `max_vacuum_tasks` | It never limits the first merge |
| A smaller `ROW_GROUP_SIZE` for the volume | It applies to narrow tables and bulk loads too |
| A limit of 40 MiB | Built first. The benchmark's documents compress to 438 bytes, so it admitted 96,000 rows |

## The limit and its cost

A model of DuckDB's rule, over 300 checkpoints. Each cell has the largest merge and the mean row group, in MB.

| Bytes a row; rows a checkpoint | 16 MiB | **20 MiB** | 40 MiB | No limit |
|---|---|---|---|---|
| 438; 16,000 | 14; 7 | 14; 7 | 41; 14 | 161; 53 |
| 438; 2,000 | 14; 3 | 19; 6 | 41; 22 | 161; 29 |
| 1,020; 8,000 (as in the fleet) | 16; 8 | 16; 8 | 41; 8 | 376; 117 |
| 102; 60,000 (as in `database-shape`) | 12; 12 | 12; 12 | 12; 12 | 12; 12 |
| 102; 70,000 | 0; 7 | 0; 7 | 38; 12 | 38; 12 |

**The cost is more row groups:** one for each 6 to 8 MB of wide rows that arrive in small commits. 2 TB of those would be 250,000 to 330,000, against the
160,000 at which readers were measured. Stock DuckDB, on an export or a mount, merges 100 of them in each of its checkpoints.

A review found two more costs. The size applies to the whole table, so one wide batch also keeps later narrow rows apart: 300 rows of 100 KB,
and then 300 checkpoints of 1,000 tiny rows, left 151 row groups against DuckDB's 7. Using the full size whenever the newest row group is narrow
was rejected without a run: one narrow batch would then merge 100 wide row groups at once. And the size cannot fall below 2,048 rows, so rows
above about 3 KB exceed the limit: with 50 KB rows, a merge reached 70 MB.

## Measurements

`cold-writer --scale 0.02 --time-scale 0.23`, with the cache size of the full scale: 138 commits, and two full merges. One run each. The local file commits alternately in the same run.

| | Load average | Slowest commit; local, s | All commits, s | Uploaded; downloaded, MB |
|---|---|---|---|---|
| No limit | 90 | 15.5; 10.4 | 98 | 640; 138 |
| 40 MiB | 104 | 6.1; 12.6 | 85 | 477; 1.5 |
| No limit | 27 | 7.4; 6.4 | 64 | 640; 136 |
| **20 MiB** | 56 | **1.6**; 11.1 | 54 | 262; 0.2 |

At 160,000 row groups, a checkpoint took 5.5 to 9.4 s at a load average of about 100. That is DuckDB's work for each row group and index buffer, which no merge limit changes.
The differential test passed with a limit of 256 KiB (15,045 answers).
