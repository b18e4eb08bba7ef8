# Random index keys postpone the checkpoint

## Problem

With indexes on random keys, 16 MiB of WAL change nearly every index buffer, and each checkpoint uploads them all. At 10 million rows
of 112 bytes, with a primary key and two such indexes, the writer uploaded 11.5 bytes for each ingested byte. The target was 3.

## Decision

The default `checkpoint_threshold` grows to a quarter of the old index buffers that the checkpoint would rewrite, up to 128 MiB and up to
a quarter of the WAL's limit. So it [grows only with a raised `pailfs_max_wal_size`](#why-it-is-off-by-default), and the default misses the target.

- The measure is the growth of the instance's index memory since the WAL's first commit, less 64 bytes for each new entry. It costs
  no pass over the buffers, needs no earlier checkpoint, and is about zero for ordered keys.
- It does not grow if those buffers take half of `memory_limit`, or if the user has set another
  threshold. A single commit above 16 MiB is still a checkpoint.
- A longer WAL needs more memory in each reader, so [a delta index can now give way to scans](row-replay.md).

## Measurements

`scripts/benchmark random-keys`: commits of 50,000 rows at 50 to 150 ms, and one reader that looks up every index. "This one" needs `pailfs_max_wal_size = '512MiB'`. One run each, at a load
average of 50 to 85 on 32 cores, so trust the bytes more than the times. A cycle has about 20 commits, and a run ends anywhere in one.

| Build; rate | Commits | Rows/s | Uploaded; downloaded per byte | Staleness p50; p99, s | Request p99, ms |
|---|---|---|---|---|---|
| `217cbbd`; unlimited | 16 | 20,700 | 13.0; 16.1 | 0.72; 1.32 | 97 |
| This one with `'16MB'`; `--rate 0.4` | 12 | 21,500 | 11.5; 14.8 | 0.78; 1.24 | 16 |
| This one; `--rate 0.4` | 26 | 20,700 | **2.44**; 4.4 | 1.05; 1.58 | 11 |
| This one; unlimited | 22 | 51,200 | **2.79**; 5.1 | 1.35; 2.78 | 30 |
| This one; unlimited, an earlier build | 52 | 63,800 | **2.55**; 3.4 | 1.27; 3.38 | 31 |

The second row isolates the threshold. The requests' gain comes from other changes.

**Staleness is not shown to be as good.** At the old rate it is 0.3 s higher, which one run cannot separate from the phase of the reader's
poll. At three times the rate its p99 is 3 s. The first guess was that commits now follow a checkpoint at once, and wait for
[the preload of its index blocks](checkpoint-preload.md). But a run of 18 commits without any checkpoint had 3.3 s too. The reader's first
preload of 375 MB, or the loaded machine, may be the cause. It was not traced.

**A takeover replays more.** With an empty cache, the first commit of the next writer took 15.3 s behind 18 commits, and 7.5 s behind about 6. That of `217cbbd` took
9.7 s behind one, and a run that ended with a checkpoint 1.7 s.

## Why it is off by default

At first the default limit grew too, to 512 MiB. But a writer does not know its readers' memory, and they were sized for 64 MiB.
A table with two indexes on UUIDs got commits of 50,000 rows, at 20 to 60 ms. One run each, at a load average of 70 to 100 on 32 cores:

| Initial rows; largest WAL | 5 million; 14 MiB (fixed) | 5 million; 43 MiB | 10 million; 80 MiB |
|---|---|---|---|
| Seconds between commits | 1 | 1 | 2.8 |
| `217cbbd`, `memory_limit` 256MB: failed advances; highest staleness | 0; 1.5 s | 2; 3.4 s | 7; **20.1 s**, and a failed request |
| The same with 400MB | 0; 1.5 s | 0; 1.5 s | 3; **13.2 s** |
| This reader, 256MB: highest staleness; slowest request | 1.3 s; 0.25 s | 1.6 s; 0.23 s | 2.5 s; **1.33 s** |
| This reader, 2GB: the same; peak RSS | 1.3 s; 0.25 s; 208 MB | 1.6 s; 0.23 s; 394 MB | 1.4 s; 0.23 s; 641 MB |
| Stock `ATTACH` on a mount, and a lookup | 3.1 s | 4.6 s | 4.8 s |
| First commit after a takeover with an empty cache | 6.7 s | 9.9 s | |

The last two rows were measured at the end of each run, behind 8, 22 and 22 MiB of WAL, so they are not the worst case.

## Other designs

| Design | Result |
|---|---|
| A fixed threshold of 64 MB | 4.14 bytes per byte at 43,000 rows/s, and a staleness p99 of 1.9 s, before the faster replay. It misses the target, and ordered keys would pay for the longer WAL too |
| Uploading a block's difference | [Built earlier](deltas.md), and not again: it cut the upload 10 times at first, and 4 times after 16 checkpoints. It needs a new format, bases in collection, `verify` and `restore`, and a compaction that does not scan |
| Keeping new entries apart | Rejected by reading. The file must open in stock DuckDB, whose checkpoint stores one complete ART for each index, and whose WAL has no entry for keys alone |

## The potential of both designs

Stock DuckDB on a local file, with these keys at 10 million rows and a checkpoint for each 150,000 rows, which is 16 MiB of WAL. A sample of 300 changed blocks was compressed
with Zstandard at level 1, alone and as the XOR with its most similar older block. The last column adds 26 MB for the WAL and the other columns, which is an estimate.

| Stored form | MB in checkpoint 1; 4; 8 | Uploaded per byte |
|---|---|---|
| Whole blocks | 203; 217; 230 | 13.6 to 15.2 |
| The difference from the previous checkpoint | 9.8; 10.0; 9.7 | 2.1, plus 12.5 divided by the length of a chain |
| The difference from one fixed base | 9.8; 23; 45 | About 4.5, with a new base in each ninth checkpoint |
| Only the new entries, as indexes of their own | 4.8 | 1.8, plus their merges |

So one base misses the target, and chains meet it only from a length of about 14. A cache miss would then read up to 14 objects for one block, and collection, branches and replication would have to follow
each chain. Neither was built. Separate indexes have the best ratio, but stock DuckDB would have to rebuild or ignore them. The growing threshold stays the only way to the target, and
stays off: it raises the staleness p99 by 0.65 s, and earlier releases can still read such a volume.

## What remains

The cost follows the change only up to the cap. Beyond 10 million rows the ratio rises with the index again, at an eighth of the earlier
slope. Only differences of blocks would end that.

The uniqueness checks of the WAL's first commit load their buffers before the measure begins. So a random primary key postpones
nothing if that commit is large enough to touch all of them.
