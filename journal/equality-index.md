# Equality filters without a DuckDB index

## Problem

A tenant's panel, `WHERE tenant = ? AND time >= ?`, decodes every row of its window to keep 0.05% of them. Zone maps prune
only by time. A DuckDB index on the tenant makes uploads 11 times larger, and DuckDB uses it only for a scan's sole filter.
A prototype with uncompressed column copies gained 1.4 times on its own benchmark, and 1.06 with 60% more memory on another.

## Design

- **An index for each row group and key column** has the rows sorted by key, bit-packed: 17 bits a row, plus the distinct keys.
  It is exact. A hash index would have to verify each key, and DuckDB decodes a whole dictionary to fetch one string.
- **A copy for each further column** has its values in the index's order, so a tenant's values are adjacent. Strings and 16-byte
  values are dictionary codes. Integers are stored as their distance from a line, so ids and timestamps take few bits or none.
  A column without a copy is fetched by row, or decoded for the vectors that have matches.
- **Both describe base data,** under content keys. A scan applies its own deletes and updates. A vector in which the key column
  has an update is scanned. The replayed tail is indexed in steps of a quarter row group, and its remainder is scanned.
- **A content key** hashes a column's segment list and the daemon's digests of its blocks. The alternative, the zone maps' lineage
  of metadata pointers, ends at a skipped checkpoint or a takeover. It serves as the memo, so a repeated call loads nothing.
- **Cold row groups keep DuckDB's scan.** The plan claims row groups from DuckDB's own scan state until one needs a block that is
  not in memory. DuckDB continues from there, with its read-ahead, its threads and the daemon's prefetch. Rows keep their order.
- **Small chunks are combined,** and row groups form tasks of about 0.45 ms, so a selective scan uses one thread.
- Keys come from `=`, `IN`, `OR`, short integer ranges (DuckDB's form of a dense `IN`), and a join's run-time filters. Row ids
  are keys too, which serves the second scan of a late materialization.

## Admission

| Rule | Without it |
|---|---|
| Build at the third request | A single query pays for builds |
| A scan's builds may bring it to 1.3 times DuckDB's estimated cost, plus one build | The third scan builds every index: about five scans' time (estimated) |
| A build is charged by the size of its result | Indexes of unique UUIDs cost about five times their estimate |
| An evicted entry is rebuilt after 200 requests | Lookups over 8 million unique UUIDs, whose indexes exceed the cache, took 4.2 times DuckDB's CPU time in every scan. With the last two rules they take 0.48 |
| After one second of unpaid builds, they get 2% of the scans' cost and 25% of the savings | No bound on builds that never pay |

## Results

CPU time for each request, during ingest, with all other reuse on. Each line is one run of 12 to 18 s with checked answers, on a machine at
twice its capacity, and built without link-time optimization. The Python lines precede the last two rules of admission.

| Benchmark | `equality` off | On | Ratio | Reader's peak RSS, MiB: off; on |
|---|---|---|---|---|
| `tenants`, Python | 10.1 ms | 5.8 | 0.58 | 256; 311 |
| `tenants --unique-queries`, `ATTACH` | 11.7 | 7.0 | 0.60 | 261; 318 |
| `rollups`, Python | 11.6 | 5.1 | 0.44 | 226; 251 |
| `rollups`, `ATTACH` | 13.7 | 6.1 | 0.45 | 224; 242 |

The first version gained only 0.91 on `tenants` in a run of 9 s, without shared buffers, other reuse or the decoding of vectors. `sliding` has no selective
equality, and was not run. The entries of `tenants` take 51 MB, and those of `rollups` 32 MB.

Single queries on 8 million rows, alternating, without the reuse of results and partial aggregates:

| Query | CPU time over DuckDB's scan: whole run; second half |
|---|---|
| Aggregate of a Zipf tenant | 0.34; 0.11 |
| The same with a cache of 8 MB for 58 MB of entries | 0.82; 0.80 |
| The same with a `memory_limit` of 40 MB, below the working set | 1.03; 1.08 |
| A tenant's latest five rows | 0.91; 0.67 |
| A tenant's first row, `LIMIT 1`, when 16 row groups were planned ahead (now 8) | 1.15; 1.10 |
| Lookup by a sorted id | 1.06; 0.83 |
| Lookup by a unique UUID | 0.84; 0.48 |

The aggregate's first three executions build nothing. The next 16 took 1.0 to 1.3 times DuckDB's CPU time, and one 1.8, so the limit of 1.2 is missed
while entries are built. Those of the UUID took 2.4 times, before the plan knew the size of such an index. A build needs the replica, so it runs in the query, except for [those of a new checkpoint](opening-a-checkpoint.md).

## Wrong guesses

- I took a fetched row of the uncompressed tail for 60 ns. DuckDB pins and unpins a block for each value and each NULL flag, and
  that was a tenth of a reader's CPU time. Decoding the touched vectors replaced it for busy tenants, and still took 6% of a reader's samples, mostly for strings.
  The rows are now gathered from the segments, with one pin for each.
- I took a scanned value for 2 ns and a built one for 8. They are about 1 and 12, so scans that built took 2 to 3 times as long.
- The index of a sorted id took 780 kB for each row group, to save 0.15 ms. With the line fit it takes 216 bytes.
- A replica's replayed row groups have the default size, whatever `ROW_GROUP_SIZE` the writer has.

## Tests

Each rule was removed in turn, and `tests/extension/test_equality_scan.py` failed: applying deletes, updated values, updated NULLs
and the other filters; scanning vectors with updated keys, with keys set to NULL, and the tail's remainder; the row count in an index's key;
the index in a copy's key; constants, NULLs and block offsets in a content key; refusing floats, intervals, collated and nested columns;
leaving cold row groups to DuckDB, and continuing with them.

An optional filter gives no keys if another filter of the scan can throw. That rule only preserves an error which DuckDB raises on a row that the query
does not return. Its test needs a table without a remainder in the tail, since DuckDB's scan of those rows raises the error anyway.

## Not done

Scans that read a nested column, keys of more than 1,024 values, and a writer's scans use DuckDB's scan. Entries are private to a process. An entry
whose column has been rewritten stays until it is evicted, so the cache fills its limit in time.
