# Scattered updates blocked readers

**Found by** an independent tester (a model), on a Python reader.

**Symptom.** After one commit of 300 updates to uncached rows, every request of the reader waited, for up to 42 s.

**Cause.** DuckDB's replay of an update reads the row's stored vector, one block after another. So does that of a delete, for the indexed
columns, in a writer's trial open and beside a catalog change.

**Fix.** Before a replay, the extension reads the WAL, encrypted or not, and announces those blocks as a scan. It pauses after a commit that
alters a table or adds stored rows, since later entries depend on that.

**Rejected.** Committing such updates by a checkpoint. It rewrites each touched column of each row group, and helps neither against a
mount's writer, nor against many small commits.

A reader now replays the commits that have only row changes [without their blocks](../row-replay.md), so the rest concerns only other commits,
encrypted databases and a writer's recovery.

**What remains.** The window is a sixteenth of the cache, so a small cache still makes a replay slow. An encrypted database has no hint for its metadata,
which a replay reads one block at a time: 300 updates among 54 million rows took 8 s with a cache of 256 MiB, at 50 to 150 ms of latency.
An independent tester (a model) measured 22 to 46 s with `--cache-size=0 --memory-limit=32MiB`, and reports that the overflow blocks of long strings are not announced.

**Cost.** One more pass over each replayed WAL, which is unmeasured. An encrypted `.wal.checkpoint`, which only a mount's client writes, is not read ahead.

**Test.** `test_replay_downloads_scattered_blocks_concurrently` in `tests/extension/test_reader_waits.py`. It pauses the
downloads, and counts them. Its four cases fail without the fix, and passed 72 of 72 runs with 12 at a time on 4 cores.
`test_replay_exceeds_the_read_ahead_window` times a replay of many windows.

**Two earlier forms had faults.**

- The first that counted failed 9 of 36 such runs. It paused every large object, and sometimes that included a table of the chunk index
  which the writer had just merged. The reader needed it for any read. The product did not stall.
- One that timed 400 updates at 300 ms of latency gave the reader 32 MiB of cache, and so a window of 8 blocks. That replay took 31 s,
  and 48 s if encrypted, of which 18 s were serial reads of metadata. With the default cache it takes 0.8 and 2.9 s. Its update to NULL read no block.
