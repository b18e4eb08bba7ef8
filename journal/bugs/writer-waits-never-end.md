# Waits on the writer never ended

Found by an independent tester (a model), on the extension's writer. An `ALTER` deadlocked with a function that ran a
query, or with `SET threads`. Commits on two volumes waited for each other. A query behind a blocked commit ignored
interrupts and `max_execution_time`.

**Cause.** An `ALTER` paused every new transaction, also on DuckDB's pool. A connection that waited on one volume
counted as active on the other. DuckDB syncs its WAL under the lock that a new transaction needs.

**Fix.** An `ALTER` pauses no transaction that starts inside a task, which covers its own functions and the pool. A first
fix let every query pass after 1 s. A tester showed that ingest then failed beside a long `ALTER`: a transaction that read
first got a conflict, and a long query delayed the commit while the table was unwritable.
A connection that waits on another volume
is idle, so the timeout of 10 s applies. A new transaction waits for a running sync in the extension's gate.

A stress test then found one more cycle, which the commit permit of checkpoints had added: a `CHECKPOINT` on a thread of
the pool waited for a schema change, whose end waited for `SET threads`. A checkpoint now leaves the permit's queue once
it has a blocker.

**Cost.** Other new transactions still wait for an `ALTER`, until an interrupt or `max_execution_time`. So a function of the
`ALTER` must not wait for a query on a thread of its own.
A transaction that ends during a blocked sync
still waits for DuckDB's lock, without an interrupt.

**Test.** `tests/extension/test_writer_waits.py`.
