# What stays in the cache

## The problem

With 7% of the database cached, Zinfandel's lookup of an old row needs one round trip for its document, and more for each index or column block that
demand has not brought in, or that has been evicted. At 2 TB, the chunk index's tables also exceed their memory cache.

## The design

The disk cache has a set of retained keys, which eviction skips unless they fill seven eighths of it. Three users share three quarters of the cache, in this order:

1. **The chunk index's tables,** if they exceed half of the table cache. They are stored in parts of 256 KiB, and verified against the manifest's hash at each
   load. A smaller index stays in memory only. A larger table cache was the alternative, but it would only move the limit, and would not survive a restart.
2. **A peer's share.**
3. **The resident set,** within half of the cache: DuckDB's metadata, then indexes, then columns, each kind smallest first. [A later order](#index-levels) replaced this one.

An index or a column was retained whole or not at all, since a random part of it is worth less than the same space filled by demand. Columns are retained only if most of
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

## Index levels

The slowest 1% of the wide table's requests were joins of three old keys, with five round trips in series. A log of the selection showed why. Half of the cache is 133 blocks:

| Blocks | Root | `Node256` | `Node4` | Prefixes | Columns that a join reads |
|---|---|---|---|---|---|
| `orders` | 1 | 65 | 322 | 370 | too many |
| `customers` | 1 | 65 | 0 | 37 | 20 and 10 |

The whole index of `customers` was retained, and left no space for its key column. The index of `orders` got nothing. Each of these cells costs one round trip, whatever its size.
So the extension now sends one group for each node type, and the daemon takes these groups and each table's columns in ascending order of size. An index group that
does not fit gets the remaining space, if that holds at least half of it. Without that rule, 136 blocks missed the limit by 3, and nothing was gained.

A model with only the store's latency (50 to 150 ms) and this mix of requests gives these limits. CPU time adds 40 to 80 ms on the loaded machine.

| Serial round trips: lookup, join | 4, 5 (before) | 4, 4 (now) | 3, 4 | 3, 3 |
|---|---|---|---|---|
| p99, ms | 687 | 561 | 556 | 431 |

`cache-miss --time-scale 0.8`, with the builds at the same time, at load averages of 90 to 150. Request p99 in ms, one figure for each run:

| | Wide | Message threads | Zinfandel |
|---|---|---|---|
| Before | 735, 708, 714, 705, 715, 756, 709 | 648, 641, 689 | 167, 166, 170 |
| By node type and size, whole groups only | 742 | | |
| The same, with five eighths of the cache | 651 | | |
| **By node type and size, with partial groups** | 639, 702, 692, 682, 641, 686 | 461, 452, 466 | 164, 166, 166 |
| **And each use counted once** (next section) | 642, 616, 661 | 451, 454, 455 | 165 |

The downloaded bytes changed by less than 6%. The cost: an index of up to several times the cache is now partly preloaded, so its retained blocks are downloaded again when a checkpoint
rewrites them, and the resident set more often fills its half. A miss of a join or of a thread is shorter, and the wide table's median rose from 161 to 165 ms until the next change.

Not built:

- **Weighting a group by how often its table is used** would prefer the `Node256` of `orders`. That is the column "3, 4", so the p99 would not change.
- **Compressed slots** could hold both `Node256` groups, which is the column "3, 3", about 130 ms less. That is the best remaining gain. It needs slots of variable size in the quota, the sweep and
  the crash recovery of the disk cache, and the target is met without it.
- **A duplicate of each serial request, sent at once,** gives 504 ms in the model. It doubles those requests, assumes independent latencies, and each cancelled duplicate closes a connection.

Zinfandel is at its limit. About a tenth of its requests read one document from the bucket, so its p99 is that GET's 90th percentile, 140 ms, plus the request's CPU time.

## A lookup's use counts once

With the resident set full, some lookups took 0.8 to 1.8 s, more than their four round trips allow. The announcement, each repeated announcement after a miss, and the read all raised a chunk's
frequency. A chunk that had been read once therefore outranked one that was prefetched and still unread, and two concurrent lookups evicted each other's blocks.
Now only the first announcement counts, so a newly downloaded chunk has frequency 0 until another lookup needs it. The wide table's median fell from 161-171 to 152-154 ms,
and the slowest request of three runs was 744 ms. The outliers had appeared in two of six runs, so three runs do not prove that they are gone.
