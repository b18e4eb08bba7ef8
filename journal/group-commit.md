# Group commit, and one state machine for the commit path

## Problem

The writer committed 9 times a second on any number of connections. DuckDB 2.0.1 syncs its WAL once for each commit, under its transaction
lock, and a sync is a round trip. The rules around that sync were C++, outside any simulation, and the prefix of an error's text decided
whether a commit was saved.

## Design

DuckDB applies a commit under the commit permit, and its sync is deferred. One thread then syncs for the whole group.
`crates/pailfs-duckdb/src/writer/commit/machine.rs` has the starts, the permit, the checkpoint's leader and the group, and never waits.
The outcome crosses to C++ as an enum. Commits by checkpoint are groups too, so one function decides every outcome.

| Question | Chosen | Rejected, by reading unless a figure is given |
|---|---|---|
| Who syncs | A thread of the writer | The first member. Its interrupt would end the sync of all, and a second request can report a fence for a sync that the first has saved |
| What hides an applied commit | An idle DuckDB transaction keeps the snapshot before the group, and new transactions get its bound | Blocking all starts until the sync. No returning client could then join |
| A commit that is alone | It blocks starts, and needs no snapshot | Always keeping one. DuckDB then copies every deleted key into a second index |
| Starts during a sync | They wait, as before | Giving them the old snapshot. Each update of a row of that group would conflict, where today it waits and succeeds |
| When a group closes | Once the last group's number of commits has returned, or none has arrived for 5 to 25% of a sync | At once: clients split into two alternating groups. Counting every delayed transaction: a single client would wait beside queries |
| A refused transaction | Its connection's next one waits for the open group | Closing the group for it. A few constraint errors would keep groups small |
| An interrupted member | It leaves with an unknown outcome. The writer ends only if no one else waits | Ending the writer, which fails the others |

A member that leaves closes its group, so its client's next transaction waits for the outcome and then sees it.

A deferred sync of the WAL is never turned into a flush. The daemon publishes flushed writes after a second, so a fence could then
report a published commit as not saved. A first design flushed whichever file had been deferred last, and had that fault.

## Results

`scripts/benchmark commit-rate`, and an equivalent script for the first column of the new build. Single-row commits a second, on the emulator at
50-150 ms, with 12 of 32 shared cores. The new build is `12ed886`. Runs took 3 to 4 s, so they are noisy.

| Connections | Limit | `217cbbd` | Load average about 15, no reader | Load average 72 to 81, with a reader: `ATTACH`; Python |
|---|---|---|---|---|
| 1 | 9.4 | 8.7 | 9.4 | 8.6, 9.1; 9.3 |
| 8 | 75 | 9.2 | 74.7 | 61, 66; 66 |
| 64 | 600 | 9.5 | 500 | 351, 385; 301 |
| 256 | 2,400 | | 1,043 | 657 to 717 in four runs; 603 |

With 256 connections, a group had 242 commits and a cycle of 232 ms. So about 0.5 ms for each commit is outside the sync: the statement,
Python's lock and DuckDB's serial commit. That part was not profiled. Overlapping it with the sync needs starts during a sync.

## The simulation

`commit/simulation/` runs the machine and the deferred syncs on a model of the daemon, with 1 to 8 clients, crashes, fences, lost requests and
replies, idle publishes and interrupts. Its 2,000 seeds have 18,751 saved commits, 1,203 that are not, and 1,169 unknown ones. It detected each of
nine mutations within 141 seeds: a start beside a visible commit, an apply during a sync, a sync during an apply, an exclusive holder beside a
group, a leaving member that closes nothing, a lost reply that counts as not saved, unflushed bulk blocks, a WAL removed before the header, and a
WAL flushed by the next commit. Its clients repeat the order of the C++ calls, and do not run them. It has no blockers and no checkpoint leader.

## Not done

- **One allowlist.** The writer's list decides what may enter a WAL. `unreplayable_alters.cpp` judges a foreign WAL by DuckDB's parsed expressions, and
  the mount's inspector by its bytes. Either of the other two, in place of the second, would refuse stored WALs that open today.
- **One scan of the undo buffer.** The route has one summary, and a row commit skips two scans of catalog entries. Conflicts, sizes and validation
  still scan it themselves. An insert's undo buffer is empty until its commit. For updates of two columns in 1,950 vectors, a commit took 50 ms of CPU time, of which
  `perf` put 4 ms in the loop of all those scans. They run at different times, before and under the permit, so they were not merged. One is now skipped unless another commit has overlapped.
- The list of a checkpoint's members, and the loop that retries it, are still C++.
