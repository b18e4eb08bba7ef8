# `executemany` kept a hidden transaction on the user's connection

**Found by** an independent tester (a model), on the Python package.

**Symptoms.** While another thread read through a relation of the same `Writer`, 295 of 301 returned batches were lost. A
batch that failed rolled back inserts that another thread or a signal handler had been told were saved. Ctrl-C during the
commit raised an error for a saved batch.

**Cause.** The package ran `BEGIN`, the batch and `COMMIT` as separate calls on the user's connection. Its lock excluded only
the proxy's methods, and not relations, `duckdb_connection` or a handler on the same thread. When a call found the
connection busy, the rollback did too, that error was suppressed, and the transaction stayed open. A query after the commit
restored the result, and received the deferred SIGINT.

**Fix.** The transaction has a private connection, whose close rolls it back. That connection gets the session's settings,
and the batch commits row by row if they cannot be made equal, or if it names a temporary table or type. The user's result is
set before the commit. A failed commit is repeated row by row only if its error is a conflict.

**A regression of the first fix,** found by another tester (a model): the checks before the batch use relations, which DuckDB
refuses after `execute(...).fetchone()`. They now replace that result first. See
`test_unfinished_result_has_the_effect_that_it_has_locally`.

**Rejected.** One native call cannot hold the transaction: DuckDB accepts parameters only in the last statement of a text.

**Cost.** Each batch opens a connection and reads the settings twice. The median of a batch of two rows on a `file://` volume rose
from 12-15 ms to 24-28 ms, in three alternating runs on a loaded machine.
`duckdb_connection.interrupt()` no longer reaches a batch; `Writer.interrupt()` and Ctrl-C do.

**Tests.** In `tests/e2e/test_executemany.py`: `test_failed_batch_keeps_an_insert_that_returned_during_it`,
`test_batches_beside_a_relation_of_another_thread_are_saved` and `test_sigint_during_the_commit_does_not_fail_a_saved_batch`.
