# A `nextval` in an argument invalidated a reader's instance

**Found by** an independent tester (a model), on the extension's reader.

**Symptom.** After `EXECUTE statement(nextval('ids'))`, every connection of the instance failed.

**Cause.** DuckDB does not count that call as a write, so the reader did not refuse it, and DuckDB's commit found changes in a
read-only transaction. [The earlier fix](sequence-argument-ends-writer.md) covered only the writer.

**Fix.** `nextval` and `setval` refuse a replica's sequence when their evaluation starts, whichever statement has them.

**Not chosen.** A refusal at the commit: the call would already have changed the shared replica, and returned a value.

**Cost.** One check for each evaluated call; unmeasured.

**Test.** `tests/extension/test_replica_sequences.py`.
