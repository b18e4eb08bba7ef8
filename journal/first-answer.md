# The first answer of a new process

## Problem

The target is 3 serial round trips for an aggregate and 5 for a key lookup, with an empty cache. It is **missed**: they take 4, and 5 to 7.

## Profile

The daemon's trace log, at a fixed latency of 400 ms:

| Round trip | Protocol | Beside it, with the index in the manifest | With the index in a table |
|---|---|---|---|
| 1 | Read the manifest | | |
| 2 | Write the lease | The header and the metadata | The table |
| 3 | Read the manifest again | | The header and the metadata |
| 4 | | The query's blocks, or the root of its index | The same |

A lookup then needs one round trip for each further level of its index, and one for its row. The lease protocol alone takes 3, so the
target needs the query's blocks to arrive before the query is known.

## Attempts

Both download up to 4 MiB of the smallest blocks while the lease is taken. Index blocks compress best, so they come first. Time from
`open_reader` to the answer, in round trips, one run each at a load average of 110. The fractions are the start of the processes.

| Rows; aggregate / lookup | Today | Of the last checkpoint's blocks | Of the file's first 4,096 blocks | MB of the lookup: today; either attempt |
|---|---|---|---|---|
| 20,000 | 4.3 / 5.4 | 3.5 / 3.4 | 3.5 / 3.3 | 0.4; 0.4 |
| 300,000 | 4.4 / 7.3 | 3.4 / 3.4 | 3.3 / 3.3 | 0.8; 4.1 |
| 3,000,000 | 4.5 / 6.4 | 4.7 / 4.5 | 4.5 / 4.5 | 0.7; 4.8 |

These files had one load, so the attempts select the same blocks. The second also covers a small database with many checkpoints.

Neither is in the product. `patches/prefetch-small-blocks-at-open.patch` has the second. It costs each attach up to 4 MiB, so 4 GB for
a thousand tenants of which half never query, and it gains nothing for a large aggregate. Tests that inject a fault into the first read of a small
database assume that an attach leaves its data blocks uncached, so they would race with it, and need larger files first.

A large aggregate reaches 3 only if the manifest has the locations of the metadata, and a query may start before the lease is confirmed. That was not built.
