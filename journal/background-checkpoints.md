# Checkpoints in one version, and in the background

## Problem

A checkpoint had three syncs, and ran inside the commit that made it due. That commit took 1.3 s with upserts, and 4.5 s at 2 TB.

## Design

**One version.** A version is atomic, so DuckDB's syncs of the WAL's marker and of the blocks only need an order, which a flush gives. The
header's sync is deferred to [the thread that saves groups](group-commit.md). The WAL's removal is withheld until then, so nothing can publish the
header earlier, and a failure before that sync has certainly saved nothing.

A bulk load can overwrite a freed block during that sync. This is safe, since the write follows the header in the same file, and so
no version has it without the header. The next commits are saved after that sync, so no WAL entry names a row id of an unpublished checkpoint.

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

It is not in the product, which [overlaps that sync](#commits-during-the-checkpoints-sync) instead, because it needs two more rules. It should apply only while commits wait, and a later `CHECKPOINT` must then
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
idle. [A later trace](#the-staleness-traced) found the poll's phase instead. From a batch's arrival, the sum of the medians fell from 2.5 to 1.9 s.

## Commits during the checkpoint's sync

A trace of four connections of 50,000 rows had four serial steps in each cycle: 400 ms to apply the commits, 320 ms for their sync, 200 ms for the checkpoint, and 300 ms for its
sync. The first is DuckDB's insert into three indexes; its profile is flat apart from their locks and allocations.

A checkpoint of saved commits has no member that needs an outcome. So its header is now flushed and its WAL removed at once, and the next group opens during its sync.

- That group's sync runs on the same thread, afterwards. No version therefore has a row id of an unpublished checkpoint, and a failure of the first sync leaves the group `not saved`.
- The exclusive permit waits for the checkpoint's sync, which would otherwise flush a later header. So a `CHECKPOINT` with an empty WAL waits too.
- The checkpoint keeps a version of its own, so neither rule of the flush above is needed. The simulation has these steps.

A commit that waited for a checkpoint could join one only under the leader's permit, which the leader holds while it waits for a sync. Appends block no checkpoint, so
eight connections at the WAL's limit got a checkpoint each, in no fair order. The leader now takes all waiting commits once it has the commit permit.

`scripts/benchmark checkpoint-stall --subjects '4 x' --time-scale 0.4 --interface ATTACH`, alternately with `d80cbf3`, on 8 shared cores of an overloaded machine. `d80cbf3` reaches 202
on an idle one, so only the quotients carry over. An idle machine has not been measured.

| | Load average | `d80cbf3` | New |
|---|---|---|---|
| The overlap alone: 1,000 rows a second | 74 | 153, 159 | 180, 180 |
| Its staleness p50; p99, s | | 0.71, 0.91; 0.94, 1.22 | 0.73, 0.92; 1.11, 1.36 |
| With the shared checkpoint and the polls below: 1,000 rows a second | 96 to 107 | 121, 141 | 168, 179 |
| Its staleness p50; p99, s | | 0.81, 0.74; 1.44, 1.27 | 0.65, 0.70; 1.37, 1.31 |
| Eight connections, no reader: 1,000 rows a second | 151 to 162 | 113, 101 | 135, 154 |
| Their slowest commit, s | | 9.2, 9.9 | 4.3, 4.2 |

## The staleness, traced

In that trace, the reader needed 0.14 to 0.40 s from a poll to serving its version. Most of it was the download of the header or of 20 MB of WAL, and the preload took at most 0.05 s.
The rest was the wait for the next poll, up to 0.95 s. A cycle took about 1 s, like the poll interval, so a run kept its phase, which explains medians from 0.7 to 1.3 s.
In `217cbbd`, a commit that ran a checkpoint was published before it returned, and its staleness counted from that return. That part is inferred.

A daemon now polls twice in an interval if the last one brought two versions or more, unless it is idle or throttled. One commit a second causes no further poll. A busy
volume costs each machine up to $1 more a month, and its readers advance twice as often; their request latency was not measured at that rate.

## A commit to another table beside a large checkpoint: missed

The target was 2 s beside 8,000 rewritten blocks. The commit waits for the whole checkpoint. At a load average of 125 to 161, with four threads:

| Blocks | The checkpoint; the slowest commit, s |
|---|---|
| 1,000, on a local file | 1.3; 0.03 |
| 1,000, `d80cbf3` | 2.9, 2.6, 2.1; 3.0, 2.6, 2.2 |
| 1,000, applying commits during the sync | 2.0, 2.5, 2.6; 2.2, 2.5, 2.6 |
| The same with eight threads | 2.0; 2.1 |
| 3,000 | 6.7; 6.8 |
| 1,000, `ALTER TYPE`: the statement, then its commit by checkpoint | 0.5, then 2.2; 2.2 |

Neither attempt gains beyond the noise. DuckDB's own work is about 0.9 ms of CPU time for each block, and a local checkpoint of 8,000 blocks takes 3.1 s on an idle machine. So only a
commit *during* the checkpoint can meet the target. That is DuckDB's `.wal.checkpoint`, which [fails for some tables with keys](duckdb-faults/foreign_key_fails_during_checkpoint.py), and was not built for the others.
Admitting commits during an `ALTER`'s statement would not shorten the longer wait for its checkpoint.

## Tests that changed with it

`test_commit_that_runs_out_of_memory_saves_nothing` paused a sync that no longer exists. Pausing the daemon in a bulk commit hangs instead: DuckDB
holds a block's lock while it writes that block, and the eviction waits for that lock. The test now blocks a small commit in its open of the WAL.
