# Tests that passed on a release with lost data

## Problem

Every test passed on `b5c6ab1`, although plain use of it lost commits. Three oracles accepted too much:

- The differential test did not predict the result of concurrent transactions, and a seed passed after its local file had failed.
- The history checker accepted any error beside a fault, either outcome of every failed commit, and stale answers for 15 s
  after an outage.
- The fault tests ran without history, and the proxy buffered conditional PUTs, so no frozen writer held MinIO's lock.

## The differential test

Snapshot isolation gives concurrent transactions no serial order that a local file could repeat. So the step `ledger` uses changes that
commute, and its model is a sum. Each step was run on `b5c6ab1`:

| Step | Result on `b5c6ab1` |
|---|---|
| `several_matches` | 2 of 2 seeds mix the columns of two matches |
| `unread_writer_results` | 2 of 2 lose a returned row or repeat a sequence value |
| `unread_reader_results` | 2 of 2 crash |
| `indexed_loads` | 1 of 2 exhausts the reader's memory, with 40 batches; the step has 45 |
| `commit_without_memory` | 4 of 4 save part of a failed commit |
| `ledger` | No lost change in 4 seeds; `overlapping_changes` has that release's cases. With stock DuckDB on a mount, 5 of 6 lose a change, and one is invalidated |

Three first attempts found nothing on that release:

- Stopping the daemon blocks a `COMMIT` before its blocks are written. The fault needs a `COMMIT` that waits for its manifest.
- A use of freed memory did not crash in 60 queries, until glibc was told to overwrite that memory. Every seed now has that setting.
- Matches that differed only in their NULLs could not show a value from one match beside the validity of another.

`ledger` also failed on correct behaviour at first. A concurrent change of a key gives "Duplicate key" or a violated foreign key, as
on a local file, so those count as conflicts.

A seed whose local file fails is inconclusive. That happened in none of 44 seeds of 40 to 60 steps.

Still unchecked: the rows of the step `concurrent`, whose statements do not commute; the texts of two refusals; and faults of the store,
which the fault tests have.

## The history checker

A transaction must be invisible unless its error on the extension says "unknown", or its `COMMIT` was sent on a mount. A writer's
error needs a recorded fault or another takeover. A killed daemon permits no reader's error. `test_checker.py` has a forged
history for each rule, which the old checker accepted.

The errors of the fault tests showed two bugs. A reader mount reported a failed read of its recovery as `EPERM`, and the `COMMIT` of a
writer that had already ended said neither "not saved" nor "unknown".

A standby's open starts long before it fences, so in a history with a standby, a storage error of the writer is always accepted.

## The fault tests

One run on MinIO, with history and without the buffering, passed 160 of 169 tests. The other nine wait until space is freed,
which history prevents. `--with-history` omits the tests that depend on collection.
