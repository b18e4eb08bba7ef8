# Several writer connections in the fault workload

## Problem

The fault suite passed on `69b2e59`, where a commit can return success and be lost: a large commit skips
the WAL, and its checkpoint does nothing once another connection's sync has failed. The workload's writer
had one connection, so that state never arose.

## Decision

| Option | Outcome |
|---|---|
| All connections take numbers from the one commit sequence | Not built. They would commit out of order, so no snapshot would be a prefix, and every check would change |
| **Each connection (a depot) has its own tables and sequence** | The history splits into one for each connection, and the existing checks apply to each. One new check orders commits across connections |

The default is no depots, so the benchmarks and the demo are unchanged.

## Reaching the lost commit

Three versions of the test did not reach it:

1. The large transaction followed a `ROLLBACK`, which waits for another connection's sync.
2. With `checkpoint_threshold = '256KB'`, the 8-row commits checkpointed too. DuckDB's estimate includes
   the index buffers: an 8-row commit checkpoints at 1 MB and not at 1.5 MB, and a 20,000-row one at 2 MB
   and not at 3 MB. The tests use 2 MB.
3. The large transaction began during the held sync, and blocked before its `COMMIT`. It now stays open
   for 1.5 s, and the test holds a sync in that interval.

With the Python package and the binary of `69b2e59`, the test then failed after a takeover and after a
killed mount, in one run of each: `depot 1: final-writer opened at commit 2, but 3 was saved`. A SQL
writer without `auto_checkpoint_skip_wal_threshold` remains as a negative control.
