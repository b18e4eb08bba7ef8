# An `ALTER` blocked a query for which its own function waited

**Found by** an independent tester (a model), on the extension's writer.

**Symptom.** A Python function in `ALTER TYPE ... USING` that handed a query to another thread never returned.

**Cause.** An `ALTER` pauses new transactions, except inside DuckDB's tasks.

**Fix.** If the `ALTER` calls a function that the host has registered, directly or through a macro, autocommit `SELECT`s pass.
All other transactions stay paused until it has committed. [An earlier attempt](writer-waits-never-end.md) let reads pass every
`ALTER`, and released the writes while such a read delayed the commit, so ingest failed.

**Cost.** Beside such an `ALTER`, writes also wait for the queries that have passed. The function's other thread still must not use
`BEGIN`, or write. A scan of the altered table blocks as it does on a local file.

**Tests.** The last two of `tests/extension/test_writer_deadlocks.py`.
