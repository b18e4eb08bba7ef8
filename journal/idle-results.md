# Results that are not fetched to their end

`execute(...).fetchone()` leaves DuckDB's autocommit transaction open until the connection's next statement. On a pooled
connection that can be for ever. The transaction pins a reader's replica, and prevents a writer's checkpoints.

## What failed

The first mechanism raised every streaming buffer to 64 MiB, continued every suspended query of the instance, and then
dropped the pin of each finished query, while its transaction stayed open. That had three faults:

- `sql()` binds in the open transaction, and so read a replica that had been closed: a segmentation fault.
- Each unfetched result took about 82 MB outside `memory_limit`.
- Queries on the host's other databases ran further than DuckDB would run them.

## Options

| Option | Verdict |
|---|---|
| Refuse a bind after the pin is dropped | Each later use of the transaction needs its own check, and `sql()` after `fetchone()` would fail |
| Cancel every idle result | It fails a slow consumer whose rows are all computed already |
| Drain the result into a spilling collection | Unbounded for `FROM` a large table |
| Run the rest of the query on the background thread | A cold or selective scan would stop the reader from advancing |
| **End the transaction, and begin an empty one** | Chosen. Nothing refers to the old snapshot, and a later bind pins a new one |

A result whose rows fit DuckDB's buffer of 10 MiB keeps them. A larger one keeps its snapshot until a limit forces its
cancellation: the reader's replica limit, a checkpoint that a commit requires, or a WAL of 4 times `checkpoint_threshold`.
The writer cancels only after 5 s without a fetch, because a job that streams from a table while it updates another is ordinary.

## Hazards found by reading

- Cancelling interrupts the scan's batches, so the buffered rows could have gaps. They are discarded before the error.
- Closing the buffer instead could end the stream without an error.
- A task that starts a transaction holds the `MetaTransaction`'s lock while it waits for the reader's background thread.
  So that thread only tries the lock.
- DuckDB reports no fetch. A task's start, or a change of a simple buffer's size, stands for one.
