# Scans and writes through the daemon's socket

Unless noted, figures are from an otherwise idle 32-core VM, with DuckDB on 4 threads, TPC-H SF5, and a store
with 50-150 ms of latency. They are medians of two to four alternating samples, so differences under 10% are noise.

## 1. One read-ahead depth cannot serve a cold and a warm cache

Plain `ATTACH` ran with DuckDB's defaults, while the Python package set `async_threads` and `read_ahead_depth`.
The plan was to move those two values into the extension, and to raise the depth for scans that read all their
rows, since only a `LIMIT` had kept it at 64 ([prefetch.md](prefetch.md)). The query alone, in ms:

| `read_ahead_depth`, `async_threads` | Cold Q1 / Q3 / Q6 | Warm Q1 / Q3 / Q6 |
|---|---|---|
| Local file | | 237 / 205 / 114 |
| automatic, 127 (DuckDB's default here is 128) | 2,467 / 3,192 / 2,392 | 233 / 225 / 130 |
| 64, 256 | 889 / 1,140 / 766 | 288 / 248 / 169 |
| 256, 64 | 1,789 / 2,340 / 1,603 | 339 / 304 / 202 |
| 256, 256 | 661 / 1,026 / 624 | 392 / 337 / 225 |

The guess that the socket makes warm scans slow was wrong: at the automatic depth they match a local file. So the
copies of a read stay, and clients do not read the disk cache's slots. It is the depth that costs.

**Failed: ordering the transfers.** The next guess was that 256 reads share the machine, so that the first row group
arrives last and nothing overlaps. A limit on the payloads that a client receives at once, in FIFO order, should have
fixed that. It did not, and was dropped. The cause was not traced; the page faults of DuckDB's staging buffers remain a suspect.

| Depth; payloads at once | Warm Q1 / Q3 / Q6 |
|---|---|
| Local file | 234 / 200 / 118 |
| 256; no limit | 339 / 287 / 199 |
| 256; 8 | 306 / 348 / 197 |
| 256; 3 | 316 / 366 / 209 |
| 64; no limit | 265 / 253 / 142 |
| 64; 4 | 281 / 327 / 194 |
| 16; no limit | 227 / 224 / 130 |
| automatic; no limit | 210 / 212 / 116 |

**Chosen: a depth for each statement** (since replaced: [scan-prefetch.md](scan-prefetch.md)). `ATTACH` sets 256 threads and a depth of 64,
unless the user has set them. The optimizer replaces that depth until the statement ends:

| Statement | Depth |
|---|---|
| `memory_limit` is now below 2 GiB | automatic, which respects the limit |
| Scans a large table to its end, and a sample of the blocks is cached | automatic |
| The same, not cached, or on a writer | up to 256, while the uncompressed columns fit a quarter of `memory_limit` |
| Any other, such as a `LIMIT`, a streamed result or nested columns | 64 |

The sample is the first block of each scanned column in 8 row groups. Blocks in DuckDB's memory need no request, and
the others share one, which never waits for the store. A wrong sample costs only time.

The final code was timed only on a machine with a load average of 170, in one run of `scan`. Its warm queries took 0.98,
0.64 and 0.81 times those on a local file, and 1.07, 0.77 and 1.05 times with the attach. The load hides the attach's
round trip, so those figures do not show that the target is met.

Known limits: a prepared statement that is not planned again runs at 64. A `SET GLOBAL` after the `ATTACH` to exactly
the extension's value cannot be told from it, nor can an `async_threads` that equals DuckDB's default.

## 2. What remains of a scan

| One run, ms | Attach | Query | httpfs 2.0.0, 16 threads: attach + query | Ratio |
|---|---|---|---|---|
| Cold Q1 | 393 | 667 | 476 + 1,007 | 0.71 |
| Cold Q3 | 384 | 962 | 488 + 1,448 | 0.70 |
| Cold Q6 | 431 | 600 | 579 + 906 | 0.69 |

That run had the limit of 8 payloads; without it, the totals were 1,121, 1,403 and 1,075 ms. The attach is three serial
round trips, and takes over half of what the target of 0.5 allows. Q3 also waits for each join input in turn.

**Not built: sending the scan's block list to the daemon as a hint.** It would download all inputs of a join at once,
and need no threads. But a join's filter prunes row groups only at run time, so a selective join would download whole
columns, and listing the blocks costs each query time in proportion to the table.

A warm `ATTACH` takes 90-180 ms, against 5 ms for a local file. It polls the bucket once, so that a new process sees every
commit that completed before it started. That guarantee was kept, although it alone misses the target for a new process.

## 3. Writes

| 8,000 blocks, two runs | Seconds |
|---|---|
| Raw PUTs from memory | 0.72, 1.01 |
| `write` and `fdatasync` on a mount | 1.85, 2.00 |
| `CREATE TABLE AS` into a local file on tmpfs | 2.27, 3.85 |
| The same through the extension | 4.34, 5.36 |

Only DuckDB can write through the extension, and it needs more than 1.5 times the raw PUTs even for a local file.
The further 1.5-2 s were not profiled. They include the last upload and the commit, and a wait for the daemon's
reply after each block, which pipelined writes would remove. Those were not built.

On 5 million rows, through the Python package on the extension, a transaction of 5,000 rows has a p50 of 125 ms (60 commits;
its `COMMIT` has 109 ms), and a new writer's first commit takes 1.69 and 1.83 s. Neither needed a change.

## 4. A scan from the daemon's cache

A new instance scans 795 MB with four threads. The medians of five alternating runs are CPU times, at a load average of 90, where wall times say nothing.

| | Client, ms | Daemon, ms | Sum over the local file |
|---|---|---|---|
| Local file | 1,155 | | |
| Default | 1,580 | 790 | 2.05 |
| `storage_block_prefetch = 'never'` | 872 | 640 | 1.31 |
| `read_ahead_depth = 0` | 1,773 | 750 | 2.18 |

So most of the client's excess is DuckDB's prefetch: a staging buffer, a task for each block, and the wake-ups. The daemon's profile has the copies into and out of its buffer, the zeroing of that buffer, and the hash.
**Neither setting was adopted, and the target of 1.2 is missed.** Without prefetch, a thread waits for each block, where section 1 shows that idle cores hide the daemon's time, and a cold scan would have four reads in flight.
The remaining design is for the client to read and verify the disk cache's slots itself, without prefetch while they hit. It was not built.
