# Checkpoints in one version, and in the background

## Problem

A checkpoint had three syncs, and ran inside the commit that made it due. That commit took 1.3 s with upserts, and 4.5 s at 2 TB.

## Design

**One version.** A version is atomic, so DuckDB's syncs of the WAL's marker and of the blocks only need an order, which a flush gives. The
header's sync is deferred to [the thread that saves groups](group-commit.md). The WAL's removal is withheld until then, so nothing can publish the
header earlier, and a failure before that sync has certainly saved nothing.

A bulk load can overwrite a freed block during that sync. This is safe, since the write follows the header in the same file, and so
no version has it without the header. Commits wait for the sync, so no WAL entry names a row id of an unpublished checkpoint.

**Another thread.** The committing thread still waits for the blockers, since ending results and cancelling transactions can call the host. It then
hands its permits to a thread with its own connection. That connection keeps the instance alive, so the close of the committing connection waits for
it, as do `DETACH`, `exit` and `fork`. A database that is attached inside `BEGIN` has no background checkpoints, because a rollback would detach it
without notice.

The first version did not make `fork` wait. Under ThreadSanitizer, a child hung when it closed its connection: the checkpoint had held the lock of
DuckDB's connection manager at the fork.

## Results

The emulator at 50-150 ms, at a load average of 64 to 89 on 32 cores. The new build is `12ed886`. `scripts/benchmark checkpoint-stall --time-scale 0.4`
gave the rows with three runs, alternately. The others are one run.

| | `217cbbd` | New | Due to |
|---|---|---|---|
| Round trips of `ADD COLUMN`, `CREATE INDEX`, `CHECKPOINT`; of a small bulk insert | 3; 2 | 1.0; 1.0 | One version |
| Slowest commit, 25,000 rows back to back | 1.01, 1.04, 1.11 s | 0.79, 0.79, 0.78 s | Mostly one version |
| Slowest commit, 10,000 upserts and late changes each second | 1.31, 1.30, 1.31 s | 0.27, 0.32, 0.83 s | Both |
| Slowest commit at 160,000 row groups, one every 5 s | 4.48, 4.52 s | 0.28, 0.30 s | The thread |
| The same, back to back | | 3.18, 3.32 s | |
| 1,000 rows a second, 4 connections of 50,000 rows | 106, 115, 120 | 158, 134, 172 | Groups, one version |
| Their staleness p50 | 0.64, 0.54, 0.60 s | 0.89, 1.32, 0.85 s | See below |
| Their staleness p99 | 1.26, 1.25, 1.48 s | 1.32, 1.86, 1.22 s | |
| Staleness p50 with upserts | 0.79, 0.79, 0.84 s | 0.78, 0.70, 0.69 s | |
| Its p99 | 1.02, 0.99, 1.00 s | 1.09, 1.06, 1.27 s | |

So the target of 250,000 rows a second is missed, and that of 0.6 s with upserts in one run of three. A commit to another table still waits for the whole
checkpoint.

## Option: no sync for an automatic checkpoint

With a flush in place of the header's sync, the next commit publishes the checkpoint. That one change, in two alternating runs into a million rows,
raised 4 connections from 178,000 and 180,000 rows a second to 220,000 and 238,000. The staleness p99 was 1.07 and 1.88 s, against 1.17 and 1.33.

It is not in the product, because it needs two more rules. It should apply only while commits wait, and a later `CHECKPOINT` must then
sync although the WAL is empty. The record of each version's changes would also have to allow commits in a checkpoint's version.

Admitting appends into `.wal.checkpoint` during the verification and the upload was rejected by reading. It does nothing for upserts, and publishes states
that only DuckDB's concurrent checkpoint has.

## The higher median staleness

The guess was that commits arrive in the version of a checkpoint, and wait for its preload. Two measurements contradict that:

- The flush above causes exactly that, and its median was no higher: 0.73 and 0.96 s, against 0.92 and 1.02.
- With a quarter of the checkpoints, the difference nearly vanishes, because the old build's median **rises**. At an offered 90,000 rows a second, one run each:

| `checkpoint_threshold` | `217cbbd`: commit p50; staleness p50 | New |
|---|---|---|
| 16 MB | 1.83 s; 0.69 s | 0.80 s; 1.07 s |
| 64 MiB | 0.44 s; 0.89 s | 0.42 s; 0.99 s |

So the old median was low while the writer stalled. Staleness counts from a commit's return, and the probable cause is that those stalls left the readers
idle. That was not traced. From a batch's arrival, the sum of the medians fell from 2.5 to 1.9 s.

## Tests that changed with it

`test_commit_that_runs_out_of_memory_saves_nothing` paused a sync that no longer exists. Pausing the daemon in a bulk commit hangs instead: DuckDB
holds a block's lock while it writes that block, and the eviction waits for that lock. The test now blocks a small commit in its open of the WAL.
