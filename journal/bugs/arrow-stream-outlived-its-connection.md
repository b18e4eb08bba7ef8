# An Arrow stream that outlived its connection blocked checkpoints, the close and a child's exit

**Found by** an independent tester (a model), on the Python package.

| Symptom | Fix |
|---|---|
| The stream of a discarded cursor blocked every checkpoint, so the WAL grew without a bound | Idle results are searched in all live contexts |
| After `Writer.close()`, the daemon stayed the volume's live writer | `DETACH` of a writer completes or cancels the results of closed connections |
| A forked child hung at its exit | The child abandons every inherited query, so that a result's destructor waits for no task |

**Cause.** A stream keeps its client context, with the query and the transaction. DuckDB removes the context from its list of
connections when the connection closes, and neither the extension nor the package knew it any longer. The extension now keeps its
own list.

**Cost.** A writer's stream that has not been started, or that exceeds [the limits](slow-consumer-was-cancelled.md), can no longer be
read after the close, which can take 5 s longer. Each connection takes a process-wide lock twice; unmeasured.

**Tests.** `tests/extension/test_arrow_streams.py`.
