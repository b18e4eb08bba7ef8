# One buffer for each block

## Problem

Each of a reader's replicas has its own block manager, so a reader held every scanned block twice. A checkpoint opens a new replica, whose
first scan read every block from the daemon again, and took twice as long as a warm one.

## Design

After each replay, the replica, which no query uses then, takes the loaded buffers of the others. DuckDB's `BlockHandle` refers to a
`BlockMemory`, which knows no block manager, so two handles can share one, and either can reload it after an eviction.

- Only a block that holds checkpointed data in both replicas is shared. A freed block keeps its bytes and its digest until a bulk commit
  writes it, and the replay would then find the old buffer. A checkpoint writes into the free slots of metadata blocks.
- Across checkpoints, the daemon's digests must be equal. One request covers 16,384 blocks. Requests for 64 adjacent blocks, as content
  keys use, would need one round trip for each block of a reader that does random lookups.
- A buffer that a replica has imported and never used ends with its checkpoint. Otherwise a reader would grow to its `memory_limit`.
- An import visits the blocks that its sources have read or imported ([opening-a-checkpoint.md](opening-a-checkpoint.md)). With more than 8,192 it runs only after every n-th replay, so its cost for each commit is bounded.
- An encrypted database shares nothing.

`BlockHandle` has a `const` pointer and a reference to its memory, and both are overwritten. That is undefined behaviour. It works because
DuckDB is compiled separately and loads both from the object, no thread uses the replica meanwhile, and a check confirms the layout.
`RegisterBlock` is not virtual, and overriding `Read` could only copy a buffer.

## Results

A scan of 163 MiB in four threads, seven checkpoints, alternating, on a loaded machine:

| First scan after a checkpoint, over a warm one | Off | On |
|---|---|---|
| Time: median; range | 2.02; 1.25 to 2.63 | 1.23; 0.86 to 1.47 |
| CPU time: median; range | 2.09; 1.85 to 2.36 | 1.18; 0.87 to 1.21 |

The target of 1.15 is narrowly missed. That scan reads no data block. It still loads each column's metadata, which is the likely remainder.

By itself, sharing lowered a reader's peak RSS in `rollups` from 314 to 224 MiB, and the CPU time for each request from 14.9 to 13.7 ms, in one run.

A later run paused for 0.3 s before each warm scan too, since the first one follows an idle time. Over eleven checkpoints of 25 million rows, the median CPU ratio was 1.07 (0.88 to 3.29).
**Tried and removed:** the warm-up loaded the metadata of columns that an unfiltered scan had read. That gave 0.97 (0.71 to 1.20), but loaded metadata counts as a use of its buffers, so one scan would keep them for ten minutes.

## Digests after a checkpoint

A content key needs its blocks' digests, so a query on loaded blocks waited for a paused daemon. Once an attachment has needed any digest, each new checkpoint now requests those of the file's last 16,384 blocks
in one call. A first use, and earlier blocks of a file above 4 GiB, still ask the daemon. A timeout would cover those, but make reuse depend on the machine's load.

## Tests

`tests/extension/test_shared_buffers.py` fails if a free block is shared, if a metadata block is, and if digests are not compared.
For the first, a last table keeps the file from shrinking, a checkpoint frees a scanned table's blocks, and a bulk commit fills them again.
It also fails if an unused buffer outlives its checkpoint, and `test_content_keys.py` does if an encrypted database shares buffers or has keys.
No test has a pinned handle during an import. Unfetched and partly fetched results, Arrow readers and prepared statements left none in an instrumented build.
