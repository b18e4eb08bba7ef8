# What stays in the cache

## The problem

With 7% of the database cached, Zinfandel's lookup of an old row needs one round trip for its document, and more for each index or column block that
demand has not brought in, or that has been evicted. At 2 TB, the chunk index's tables also exceed their memory cache.

## The design

The disk cache has a set of retained keys, which eviction skips unless they fill seven eighths of it. Three users share three quarters of the cache, in this order:

1. **The chunk index's tables,** if they exceed half of the table cache. They are stored in parts of 256 KiB, and verified against the manifest's hash at each
   load. A smaller index stays in memory only. A larger table cache was the alternative, but it would only move the limit, and would not survive a restart.
2. **A peer's share.**
3. **The resident set,** within half of the cache: DuckDB's metadata, then indexes, then columns, each kind smallest first.

An index or a column is retained whole or not at all, since a random part of it is worth less than the same space filled by demand. Columns are retained only if most of
them fit: a lookup reads its columns in parallel, so it waits as long for one miss as for thirty. A group's old chunks stay retained until its list for the next
checkpoint is complete.

A hit in memory now counts on disk too. Before, the most frequently read chunks were the first to leave the disk.

## Results

`cache-miss` on Zinfandel, 90 s after 34 s of warm-up, one run each at a load average of 83 to 107:

| | Release | Resident set, with parallel lookups |
|---|---|---|
| Request p99 | 231 ms | 165 ms |
| Slowest request | 767 ms | 188 ms |

The two changes were not measured separately. The data set is small enough that demand alone fills much of the set during the warm-up, so a larger one should gain more.
The tables on disk were tested on an index of 32 small tables, and not timed at 2 TB.

## Compressed slots: estimated, and not built

The blocks of both benchmark databases, compressed with zlib at level 1, in units of 256 KiB:

| | Uncompressed | Compressed | Half of the disk cache |
|---|---|---|---|
| Zinfandel: narrow columns of `shipments` | 51 | 35 | 187 |
| Zinfandel: all its indexes and metadata, of which lookups use two indexes | 455 | 74 | 187 |
| Wide: indexes and metadata, from a sample of a tenth | 859 | 340 | 133 |

Zinfandel's lookups already wait for only one round trip, and the wide table's indexes would still exceed the whole cache. So neither benchmark would gain, while
slots of variable size would complicate the quota, and each hit would need a decompression. They would pay for a database whose used indexes take 3.5% to 20% of the file, and compress like Zinfandel's.

An upper bound was measured later. With a cache of 2.5 times the size, as if every block compressed like the wide table's indexes, its p99 was 639 ms,
against 706 to 779 ms, and it downloaded 8 instead of 11 MB/s. Its columns do not compress, so real slots would gain less than that. They remain unbuilt.

## Columns, for each table

The rule that most columns must fit counted those of all tables together, so a wide table excluded the two columns of the small table that it is joined to.
It now applies to each table. This was measured only together with other changes ([scan-isolation.md](scan-isolation.md)).
