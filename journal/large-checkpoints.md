# A checkpoint of 8,000 blocks

## Problem

The fleet's "large checkpoint" changes one value in each row group of a column of 2.1 GB, and commits by a checkpoint. On 30 machines it stopped all commits for 11 s in one run,
and for 23 s in another, whose host took a third of the writer's cores meanwhile. Readers were then up to 11.9 and 5.5 s behind. The targets are a gap of 2 s, a staleness of 5 s and a request p99 of 300 ms.

**The gap still misses its target.** The readers meet theirs on one machine.

## Where the writer's time went

The statement downloads 2.1 GB, since the writer's cache is cold. Its commit then uploads 2.1 GB. Only the commit excludes other commits, but the fleet's writer runs both on its one connection.

| `157215db` | The statement | The commit |
|---|---|---|
| 30 machines, 8 cores | 11 s, at 190 MB/s | 11 s, at 200 MB/s, with 40% of the cores idle and 27% stolen |
| One machine, 4 cores | 3.3 s, with all cores busy | 4.8 s. In two runs on a busier machine, 11 and 12 s, with 1.3 cores busy |

`ColumnCheckpointState::FlushSegmentInternal` writes each block under the lock of the checkpoint's `PartialBlockManager`. Each write waited there for the daemon's reply, which takes two wake-ups.
So the commit took 8,000 round trips in series, however many cores it had. The last uploads, the verification, the index table and the manifest take under 0.5 s together.

The 24 s of CPU time are spread widely: DuckDB's code 23%, two fifths of it the analysis of bit packing; the kernel 48%, mostly copies through the sockets and the disk cache, and page faults;
`memmove` in the daemon 8%; Zstandard, hashes and checksums 5%.

| Limit | How it was counted | The commit | With the statement |
|---|---|---|---|
| Stock DuckDB on 4 cores, a file on tmpfs | Measured. A commit to another table waits for it there too | 3.1, 3.3 s | 3.5, 3.8 s |
| Today's CPU time on 4 cores | 12 s and 24 s, divided by 4 | 3.0 s | 6.0 s |
| The fleet's link | 2.1 GB at 350 MB/s, which its initial load reached | 6 s | 12 s, if downloads are no faster |

## Pipelined writes

A block's write now returns once it is sent. A read waits for the pending writes that overlap it. A header, an append, a truncation, a flush and a sync wait for all, and any error ends the
session before one of them is sent. So a commit's outcome is as certain as before, and the daemon and the commit protocol are unchanged.

4 cores, the realistic store, alternately, with every row checked from the bucket afterwards. The store shared other cores at a load average of about 100.

| | `157215db` | One connection |
|---|---|---|
| The commit, cold, s | 4.84, 4.82, 4.90 | 3.92, 3.68, 4.39 |
| A commit to another table beside it, s | 4.72, 4.70, 4.83 | 3.87, 3.61, 4.27 |
| With the statement, s | 8.15, 8.02, 8.25 | 7.37, 6.92, 7.62 |
| The commit, with the column in DuckDB's memory, s | 5.45, 5.34 | 4.09, 3.87 |
| `CREATE TABLE AS` of those blocks, s | 11.0, 11.8, 11.3 | 8.3, 8.4, 8.7 |
| GETs of a later cold scan | 2,455, 2,486, 2,484 | 2,681, 2,684, 2,607 |

Four cores are now nearly saturated. More cores should gain more, which was not measured on idle ones. The further GETs probably come from DuckDB's threads, which now interleave their blocks more.

**The losing design** gave each pending write a connection ("Pipeline the writes of blocks", replaced in "Send the pending writes on one connection"). Its first runs, on that busier machine, took 8.6 and 8.8 s
with the statement, against 15.0 s. But the daemon received adjacent blocks out of order, so ranges no longer coalesced. Each pending write also held a descriptor, and a payload outside the daemon's limit.

| Three runs each | The commit, s | GETs that read what that build had loaded |
|---|---|---|
| 8,000 blocks: no pipelining | 5.4, 4.5, 5.7 | 1,400 |
| 4 connections | 3.9, 3.7, 5.4 | 1,730 |
| 32 connections | 3.6, 4.0, 3.7 | 2,220 |
| 4,000 blocks: no pipelining | 3.4, 2.7, 2.3 | 680 |
| 4 connections | 2.7, 2.0, 1.9 | 840 |
| **One connection,** with the send buffer of 1 MiB | 2.3, 2.7, 2.1 | 690 |
| With 208 KiB, the limit of older kernels | 2.8, 2.3, 2.2 | 680 |
| With 4 MiB | 2.7, 2.1, 3.9 | 680 |

Other options:

- **No disk cache** bounds what cheaper caching could gain. The commit took 3.8 and 4.2 s, so nothing, and the statement 5.6 s instead of 3.3.
- **Uploading before the exclusive section** is impossible for an update: the new blocks exist only once the checkpoint has compressed them. The upload already overlaps that.
- **Not uploading unchanged blocks** would save about three quarters here. Two keys would then share a location, but compaction finds a chunk's only key in its object's index. That is a change of format, and was not built.
- **Commits during the checkpoint** remain [rejected](background-checkpoints.md#a-commit-to-another-table-beside-a-large-checkpoint-missed). They would not help a writer with one connection.

## The readers

The guesses were the replay of the backlog, and the wait for the owners' preload. The backlog costs little: readers followed five commits a second within 0.5 s, once they had opened the checkpoint.

1. **The lookup of the hints.** For 2.2 s, one thread of the daemon took page faults while the readers' opens waited. On a real machine its RSS rose by 534 MB while it downloaded 49 MB.
   The lookup of each of the 8,000 written chunks had allocated its own loads of the new, uncached index table. "Look up a batch of chunks in one pass over the index" removed that.
2. **The owners' preload.** Each owner then downloaded its whole share of the checkpoint, 160 MB in the fleet, at full speed. Each open waited for that until the timeout of 1 s.
   An owner now downloads only the metadata and the smallest chunks at once, up to 32 MiB, and its paced preload gets the rest.

Three reader machines as processes, with peers and caches of 1 GiB, so that each share is larger than in the fleet. The measured one has four cores of its own, and 167 requests a second.
The last two columns alternated, and differ only in the second change. The middle one also has the other changes to a reader's open.

| | `157215db`, one run | With the lookup in one pass | And the limit of 32 MiB |
|---|---|---|---|
| Until the first answer with a later commit, s | 3.8 | 1.6, 1.9 | 1.4, 1.3 |
| Largest staleness, s | 3.4 | 1.0, 1.5 | 0.7, 0.9 |
| Request p99 in the 5 s after the checkpoint, ms | 214 | 74, 87 | 52, 45 |
| The daemon's CPU time in those 5 s, s | 4.5 | 2.0, 2.6 | 0.75, 0.80 |

The cost: until the paced preload has ended, a reader that needs another chunk of such a checkpoint gets it from the store. That concerns a checkpoint of which one owner has over 32 MiB, such as one of a
large index with random keys in a small group. It was not measured.

## What stands in the way

A gap of 2 s needs over 1 GB/s in each direction, three times the fleet's link, and at least 12 cores for today's CPU time. DuckDB rewrites a row group's whole column for one changed value, so only
fewer bytes, or commits during a checkpoint, can meet it there.
