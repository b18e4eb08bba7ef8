# One streamed commit for import and restore

## Problem

A restore must publish one version, and held about 280 bytes for each copied block until then: 2.5 GB if all of 2 TB
differs, whatever `--memory-limit` said. Import avoided that with periodic commits of files that had no name yet
([transfer-tools.md](transfer-tools.md#memory-for-each-block)), which restore cannot do to a published file.

## Options

| Option | Result |
|---|---|
| Above a threshold, copy into a new unnamed file, as import did, and swap the names | Not built. One block over the threshold of 32 GiB would copy all 2 TB |
| The same, with the new file's entries pointing to the equal chunks | Not built. Compaction finds a chunk's key in its log object, so a chunk can have one key only |
| Store a layer for each part, and publish all layers together | Not built. Every lookup and the next flush would hold a table of each of up to 512 layers |
| **Write the changes in key order, into the tables of one layer, and publish that layer** | Kept |

The last one needs no change to the format or the protocol. It is the ordinary commit, whose builder already stored full
tables as it went, fed from a stream instead of a map. Unpublished objects and tables stay pinned, so what remains in
memory is about 300 bytes for each 8 MiB object. Import uses it too, and lost its own mechanism.

Neither command writes through the file layer any more. That made restore simpler: it joins the two indexes, and a
change of size no longer rewrites the last common chunk. A hole is restored by an entry that deletes its key, in
place of a chunk of zeros. The join runs twice, first for the total of the progress bar.

## The cost: downloads in order

Key order makes a slow download hold back later ones. Restore also had half of the memory limit in downloads, beside
the upload buffer and a chunk cache that nothing read; it now has a quarter and no chunk cache. A restore of 4 GiB at the
default limit, alternating, at a load average of 14 to 34:

| | Time | Peak RSS |
|---|---|---|
| Before (`103075d`) | 5.5, 6.2, 7.0 s | 1,630, 1,639, 1,602 MiB |
| After | 6.7, 6.7, 6.6 s | 1,219, 1,141, 1,153 MiB |

With a small limit, the bytes in flight set the speed, and the restore takes twice as long. One run each, with
zero-filled blocks of 16 KiB and `--memory-limit 128MiB`:

| Blocks | Import before | Import after | Restore before | Restore after |
|---|---|---|---|---|
| 262,144 | 6.0 s, 168 MiB | 3.0 s, 202 MiB | 11.3 s, 284 MiB | 19.5 s, 287 MiB |
| 1,048,576 | 22.2 s, 254 MiB | 7.7 s, 328 MiB | 35.5 s, 519 MiB | 75.3 s, 383 MiB |

Import is faster there because it no longer stops for each commit. Zeros are the worst case for its memory: an open
log object then had 400,000 chunks, in place of 32.

## The bound, on the block count of 2 TB

With [one arena](allocator.md), the bound at this limit is 256 MiB, and zeros exceeded it in two more places. Peak RSS
in MiB, one run each, of `scripts/benchmark transfer-memory`:

| | Blocks | Import | Restore | Verify |
|---|---|---|---|---|
| One arena | 1,048,576 | 275 | 264 | 212 |
| At most 16,384 chunks in a log object | 1,048,576 | 159 | 164 | 110 |
| The same | 8,388,608 | 179 | 175 | 312 |
| `verify` reads the objects' 700 KB indexes within a quarter of the limit, and not 256 at a time: first version | 8,388,608 | 176 | 174 | 310 |
| The same, corrected | 8,388,608 | 180 | 178 | 112 |

The first version of the last change took the largest index from the objects with live bytes, and the objects of a
restore have none until their flush. Only this benchmark checks it: a test would need several million blocks.

## No flush after an import

With one commit, the last flush would rewrite the whole index, within the 10 s that a close allows. A commit into an
empty index hides no entry, so its liveness is simply its own references, and it is published as flushed. That applies
to every first commit, so the simulation's recount checks it. It also removed the close's release of the lease during a
flush, and the second cancellation token that this needed.

Import of 4 GiB on an idle machine, three alternating pairs of two runs each, for both changes together:

| | Import | Raw PUTs |
|---|---|---|
| Before (`103075d`) | 3.21, 2.78, 2.73 s | 1.35, 1.14, 1.07 s |
| After (`cfafff8`) | 2.72, 2.72, 2.55 s | 1.22, 1.10, 1.12 s |

By the count of requests, the flush was one to two round trips, which is all of this gain; it was not timed alone.
**Half of raw throughput is still missed at this size**, at 40 to 45%. The 0.4 s that are missing could only come from
uploading while the store is still being probed. That would leave a manifest and up to 640 MiB in a store that is
then refused, to save a fixed 0.3 s of a command that runs once, and was not built.

## A deadlock, found by review

The first version (`38fc572`) downloaded the changed chunks from one scan, found the holes with a second, and joined the
two. A buffered stream stops polling its source when it has a result, so the first scan could be suspended while it held
the cache's placeholder for a table, and the second would wait for that table forever. It needed a hole, more than 8
tables, and an index larger than the table cache, and no test or benchmark had all three. Holes now pass through the
one download stream. The deadlock was not reproduced; the new test covers many uncached tables, but has one batch in flight.
