# A background checkpoint affected its connection's next call

Found by an independent tester (a model). Each case worked while the checkpoint ran inside the commit. None lost a commit.

| Symptom | Cause | Fix |
|---|---|---|
| With `max_execution_time`, the only connection's next statement timed out | Its wait for the checkpoint counts toward that timeout, from which a commit is exempt | A connection with that setting runs the checkpoint inside its commit |
| Ctrl-C did not end an `UPDATE` or a schema change during an outage | Beside an open transaction, new ones start during a checkpoint. Such a statement then waits for DuckDB's checkpoint lock, without a check for interrupts | It first waits for the checkpoint when it is bound, with that check |
| `cursor.close()` ended the writer after 1 s, while the store worked | Its wait for the checkpoint read the interrupt flag of the thread's last connection, which an idle one keeps until its next query | That wait ignores other connections |
| Ctrl-C during `cursor.close()` ended the writer after 1 s, while the store worked | The wait cancelled the checkpoint, blocked or not | It interrupts the checkpoint's connection, which ends only a blocked call. The cancellation follows after 10 s |
| `executemany` raised `KeyboardInterrupt` for a saved batch | The close of its private connection waited for the checkpoint, for longer than a commit defers a SIGINT | That connection stays open until the next batch, or the cursor's close |

**Cost.** A connection with `max_execution_time` gains nothing from background checkpoints. A timeout of another connection, or one that is set after the commit,
still ends the wait. A prepared statement that is not bound again still waits for DuckDB's lock. The close of a
program's own cursor can raise `KeyboardInterrupt`, so a program notes a commit's success before that close.

**Test.** `tests/extension/test_background_checkpoints.py`, and `tests/e2e/test_executemany.py`.
