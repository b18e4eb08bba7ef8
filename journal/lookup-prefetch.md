# Exact, parallel fetch for index lookups

## The problem

DuckDB reads the blocks of an index lookup one at a time: each index node for each key, then each column of each row.
It holds the table's index list lock and the index's mutex during the index reads. `scripts/benchmark cold-lookup`
showed 17 to 54 serial round trips, and the daemon's guesses downloaded up to 16 times the blocks that were read.
A checkpoint reads the row groups that it merges in the same way, and the daemon then downloaded 11 times their size.

## The design

- **Descent.** Before DuckDB initializes a scan whose filter is a set of keys, the extension walks the index for all of
  them, under the locks, as far as its nodes are in memory. It releases the locks, names the missing blocks to the
  daemon, loads them, and starts again from the root. A round keeps block handles and no node pointers, so the index
  can change between rounds. DuckDB then scans the index itself: no answer comes from the descent.
- **Rows.** Before each batch of 2,048 row ids, one request names the missing blocks of the visible rows: values,
  validity, struct fields, and array and list elements. A list's elements are first estimated from the mean length.
  Overflow strings and ZSTD pages need the segment's first block, and so a second round. An `UPDATE` adds the columns
  that it changes, and a `DELETE` the indexed ones. If no block is missing, there is no request.
- **Checkpoints.** A copy of DuckDB's merge rule predicts the merged row groups. Each merge is announced as a scan,
  with its columns interleaved, and the updated columns of all other row groups as one more.
- **The resident set.** From a table's fourth lookup on, the background thread sends the daemon all blocks of the
  indexes and columns in use, for each checkpoint. It reads column metadata without loading it into the row groups, for
  50 ms in each round, and reuses the lists of row groups whose metadata pointer is unchanged.

## Measured

`cold-lookup`: an empty cache, a fixed latency of 100 ms, 2 million rows of 25 columns, medians of three keys, at load
averages of 39 and 47. Before is without any of the above. The last column is what DuckDB reads from a local file.

| Statement | Round trips, before | After | MB, before | After | Blocks, MB |
|---|---|---|---|---|---|
| By key | 16.9 | 5.7 | 42.1 | 6.8 | 8.1 |
| By secondary key, about 4 rows | 32.1 | 9.3 | 141 | 20.2 | 23.1 |
| 10 keys, as `IN` or as a join | 54 | 6.0 | 30.7 | 9.2 | 13.1 |
| `UPDATE` of 4 columns by key | 10.0 | 5.4 | 37.8 | 1.6 | 2.4 |
| `DELETE` by key, without its commit | 5.4 | 5.5 | 0.6 | 0.8 | 1.3 |

What remains is the depth of the index. A key with several rows has a nested tree of row ids, which adds three levels.
The `DELETE` downloads more because it prefetches the key that its commit reads.

A checkpoint that merges 51 MB downloaded 552 MB in 5.9 s before, and 49 MB in 3.2 s after (one run each, at load
averages of 36 and 78; a local file takes 1.7 s).

## Options not taken, and wrong guesses

- **The first merge benchmark showed no fault:** 2.7 s and 50 MB. A new file has a row group's blocks side by side, and
  the daemon's read-around fetched exactly those. The fault needs reused free blocks, which a dropped column provides.
- **Row ids from the descent** would need no knowledge of DuckDB's private scan state. But a range has no bounded
  descent: level by level, `id > 5` would request thousands of nodes where DuckDB reads its first 2,048 rows and gives
  up. So the row ids come from that state, whose layout `private_members.hpp` repeats, and ranges are not descended.
- **A window in the extension for checkpoints,** moved by each read, was written and dropped unmeasured: the daemon
  now paces announced scans in the same way.

## Still serial

The index reads of a range, of an expression index, of an insert's constraint check, of a deleted row's other indexes,
and of a merge that moves indexed rows; one field of a `VARIANT`; and a batch's blocks beyond the first 1,024.

A join can add a filter on a second column to a scan by key. DuckDB then uses no index, and scans the table: 117 MB for
three keys. Such joins made the p99 of `cache-miss`'s first wide schema 2.2 s; Zinfandel's was 165 ms in the same run
(60 s, load average 113).
The optimizer extension now removes a join's filters from a scan whose one filter is a set of unique keys, so that such a scan uses the index.
A test checks the plan. The gain was not timed.
