# Zone maps

## Problem

With the metadata of 2 TB (160,000 row groups), DuckDB visits every row group for each query: 205-225 ms for a
request on recent rows, on an open local file too. A reader also paid for all of them at each checkpoint, because a new
replica prefetched all metadata (735 MiB) and loaded each filtered column of every row group.

The old benchmark had 160,000 row groups of 2,048 rows, with one segment in each column, and so hid most of the cost.
`database-shape` now clones row groups of the default size. It has no index, because clones cannot have real keys.

## Design

`pailfs_duckdb::zones` has the terms and the invariants. The scan remains DuckDB's: it gets a lazily loaded tree of row
groups instead of the table's. The prefetch walks that same tree.

- **The size follows the table:** about 2 row groups in a zone at 4 to 128 row groups, and 64 from 131,072. A
  prototype had a fixed size and a switch for tests. Now every test with four row groups runs the product's own path.
  The size comes from the stored row count, because a reader does not know the writer's `ROW_GROUP_SIZE`.
- **At most 64 regions,** whatever the size. They are also the partitions that DuckDB's optimizer sees. A fixed 64
  zones in a region would leave a medium table with a few partitions.
- **A top-N expands a priority queue** of regions, zones and row groups by their bounds, which gives DuckDB's own order
  lazily. The prototype sorted each level by itself, which is right only for an ordered column.
- **Keys** are 128-bit hashes of a column's type and metadata pointers in a zone. They are carried only if the writer
  and the file are the same, the iteration is the next, and exactly one of the two database headers has changed.
- **Statistics are read on the query's thread.** The prototype used eight threads (0.7 s instead of 1.9 s for the first
  use of a column), but a cancellation does not reach the reads of such threads.
- **Deletes are compressed after each replayed commit,** and not after each replay, which bounds a long replay too.

## Measurements

`database-shape --time-scale 0.3`, one run each, at a load average of 60-90 on 32 cores. Each reader gets 10 requests a
second, and each local database 2. Every answer was checked.

| 160,000 row groups | Open local database | Without zones | With zones | Roughly ordered: local; with zones |
|---|---|---|---|---|
| Request p50 | 205 ms | 10 s | 8.9 ms | 250; 49 ms |
| Request p99 | 621 ms | 12 s | 26 ms | 883; 174 ms |
| Background CPU per cycle | | 10.2 s | 0.73 s | 2.3 s |
| Peak RSS | 1,865 MiB | 5,204 MiB | 572 MiB | 1,951; 1,310 MiB |
| Staleness, max | | 12.6 s | 1.2 s | 7.8 s |
| First answer, empty cache | | 4.9 s | 3.1 s | |

With 32 row groups, the p50 was 1.11 times that of the local database without zones, and 1.11 and 1.18 times in two runs
with them. Three full scans took 0.97-1.09 times the CPU time of a local file, against 1.06-1.09.

**A new writer is the slow case.** At first the benchmark started its writer after the readers, which therefore discarded
their zones and read two columns again. In a second run that overlapped the measured period: staleness was 10 s, and the
p99 738 ms. The benchmark now starts the writer first, and a takeover keeps that cost. A third run then gave a p50 of
13 ms, a p99 of 38 ms (local: 1,409), 16 ms of CPU for a commit, 0.8 s for a checkpoint, and a staleness of 1.6 s. With the
roughly ordered column it gave 113 ms, 683 ms (local: 1,461), 20 ms, 1.6 s and 2.3 s.

Without zones, a reader cannot serve that rate, so its latency is that of a growing queue. A cycle is 12 commits and
a checkpoint. The parts were measured separately only in the prototype: no prefetch alone saves a writer 0.8 GiB and a
reader nothing, the faster list alone gains little, and compression takes 2,000 deleted rows from 1,019 to 32 MiB.

**A roughly ordered column is the weak case.** One cloned segment in 1,000 has a date in the far future, so its whole
zone matches every filter on recent rows, and the scan loads and checks all of that zone's row groups.

## The warm-up

The old warm-up copied every loaded column from the current replica, so one full scan stayed in memory for as long as
any query used the column. Now a replica loads only the filtered columns of the zones that a scan has entered in the
last 10 minutes. Everything else is freed with its replica, at the next checkpoint.

Commits wait for a warm-up, so it loads at most 8,192 columns of row groups at a time, and leaves the rest to the next
round or to a query. That limit was added for the 7.8 s of staleness above, which was probably a wrong guess: in the
next run's history, the only long delay followed the new writer. The limit's own effect was not measured.

## What each rule prevents

Each rule was removed in turn.

| Removed | Fails |
|---|---|
| Replayed updates widen a zone | `test_zones.py`, and the differential test with `zone_series` |
| Replayed deletes end exact counts and bounds | `test_zones.py` |
| Only the next checkpoint gets the keys | `test_skipped_checkpoints_can_reuse_metadata_pointers` |
| Only the same writer's adjacent header does | `test_restore_can_repeat_checkpoint_numbers_and_pointers` |
| The last row group is in no zone | No SQL test by itself, because `append_mode` already keeps appends out of it. Without both, `test_append_to_an_indexed_table_of_an_old_format_is_found` |

The differential test's quick set passed with zones that covered only their first row group: its tables were too small.
`zone_series` fails with those.

### In the differential test

`zone_series` alone detected only the first of those five. In its CI history, every delete inside a zone followed an update of that table, which
ends exact statistics too. That history had no restore, and the "skipping" reader only skipped checks: its background thread kept following the writer.

The test now probes each column's extremes and the new bounds of row groups after every commit, and has the series of `ZONE_TABLE_SERIES`. Each row is
one mutated build, with the case of `test_differential.py` that CI runs. Each failure was a wrong answer, within 6 to 21 s. All cases pass unmutated.

| Removed | Series | Result |
|---|---|---|
| Replayed updates widen a zone | `zone_updates` | Fails: `min` |
| Replayed deletes end exact counts and bounds | `zone_deletes` | Fails: `count(*)` |
| `OFFSET` prunes nothing, removed only for tables with zones | `zone_updates` | Fails: another row |
| Only the next checkpoint gets the keys | `zone_skipped_checkpoints` | Fails: `min` |
| Any other needs an equal digest | `zone_skipped_checkpoints` | Fails: `min` |
| Only the same writer's adjacent header counts as the next | `zone_restore` | Fails: `min` |
| Shared statistics come from stored metadata | `zone_new_readers` | Fails: a held version gets a later `min` |
| A failed read stores nothing; the mutant stores empty statistics | `zone_new_readers` | Fails: a filter misses a row |
| An altered table has no zones | `zone_alters`, route `mixed` | Fails: a filter misses rows |
| The last row group is in no zone | `zone_appends` | Passes |
| `append_mode` | `zone_appends` | Passes |
| Both of those | `zone_appends` | Fails: `count(*)` misses the appended rows |
| `row_number()` and samples use the stock scan | `zone_updates` | Passes |
| An opaque WAL has no zones | All, once, on an encrypted database; not in CI | Passes |

The extension's writer commits `DROP COLUMN` by a checkpoint, so the `ALTER` mutant passed until a mount's writer was added. Four rules are redundant in DuckDB 2.0.1:

- **The last row group.** Only an append changes a row group without `record_update` or `record_delete`. With `append_mode`, every append starts a new row group,
  which is after the last zone. Either rule is enough for the zones.
- **`row_number()`.** DuckDB uses the virtual column only in a scan without filters, and pushes no join or top-N filter through a window without partitions.
  A scan without a filter or an order uses no zones anyway. Three probes would notice a release that changes this.
- **Samples.** DuckDB samples the vectors of row groups that pass their own statistics, and a zone excludes only row groups that would not. No probe has a sample.
  Eight seeded samples under a join or a top-N, on one thread, equalled the writer's without the rule.
- **Opaque WALs.** Their replay goes through the same commit hook, which records the changes. Without that hook's updates too, the encrypted run fails, so it did use zones.

A seed's limit was 200 s plus 5 s for each step, which a run that was still advancing exceeded at a load average of 140. It now fails after 150 s without a new
line in its history. The ten steps of `zone_series` took 75 s at a load of 100, and 92 s with the new probes, so they are now two seeds of five steps.

## Skipped checkpoints and takeovers

Each zone now has a digest of the blocks that hold its columns' metadata, from the daemon's chunk hashes. A checkpoint that is not the direct successor keeps
a zone if its key and that digest are unchanged. Since storage version 1.4, a row group lists the slots in which its metadata continues; an older file gets no digest.
The rule for a direct successor stays, because it also keeps zones whose blocks have had a free slot reused.

In the test, a query after a takeover and three checkpoints makes 7 reads, against 20 for the first use. A takeover at 160,000 row groups was not timed again.

## Outliers

A profile of the roughly ordered column showed the checks of about 20,000 row groups, and hardly any scanning. So unloading cold columns, the first plan,
would have changed nothing: every query needed them. A zone now has separate statistics for its three highest and three lowest row groups, and a core for the rest.
The choice is by rank, so it needs no threshold and no arithmetic on the column's type. A replayed update drops that split. Smaller zones inside a zone were not
built: they would read its metadata again for each level.

| 160,000 row groups, roughly ordered | Before | With extremes | And their warm-up |
|---|---|---|---|
| CPU of a sum; of a top-N, on an idle reader, ms | 48-55; 89-94 | 12; 21 | 17-18; 30-32 |
| Request p50; p99 during ingest, ms | 85; 1,095 | 49; not valid | 34; 97 |
| That p99 over the local database's | 1.1 | | 0.08 |
| Peak RSS, MiB | 1,714 | 1,295 | 1,179 |
| Load average | 42 | 49 | 68 |

Each column is one run of `database-shape --time-scale 0.3`, with seven readers and a primary key. Without the warm-up, the first queries on each new replica took a second to load
the outliers' metadata. With it, that second delays the advance: staleness reached 4.6 s, against 3.6 s for the ordered column in the same run.

In the second run, the first use of a column took 13 s and reached into the measured period. The benchmark now waits for it, and reports it. That use takes 1 s of CPU
in one reader, with or without extremes, but 5 to 13 s for seven at once on this loaded machine. If it spans a checkpoint, a third replica raises the peak RSS: 956 against 776 MiB.

## The peak RSS with outliers

160,000 row groups with a key, the roughly ordered column, and three checkpoints that a commit follows at once. Both builds ran together, once, at a load average of 80.

| | Before | After |
|---|---|---|
| Buffer pool, MiB | 288-304 | 52-57 |
| RSS between checkpoints, MiB | 990-1,038 | 842-885 |
| Peak RSS, MiB | 1,331 | 1,039 |
| Background CPU for a checkpoint and four commits, s | 1.81-1.89 | 1.71-1.74 |

- **Each outlier's metadata has a block of its own,** which stayed in the buffer pool after it was parsed. A replica now unloads its metadata blocks once they
  reach 16 MiB. That is the first two rows. A query that needs another column of such a block reads it again from the daemon.
- **A commit that arrived during an open caused a third replica,** because the old one still had its last request. The advance now waits for that, for a quarter of an open
  and at most 250 ms, which is its cost in staleness. The peak was 300 MiB above the RSS, and is now 175.

**`database-shape` still misses:** 1,274 MiB for that column, and 729 MiB for the ordered one, in one run at a load average of 20. Its first requests took 5 s
and spanned three commits, which probably needed a third replica; the test above answers its first requests before any commit. Staleness was at most 2.4 s, or 2.5 s, and a
checkpoint cost a reader 1.63 s of CPU.

An open's CPU time has no single cause left: DuckDB's deserialization, page faults and the parser of the row group list each take a seventh to a quarter.

## Not built

- **Unloading columns from a live replica.** It matters only if checkpoints are rare and commits are not, and it would
  also drop the cached blocks of a report that runs again.
