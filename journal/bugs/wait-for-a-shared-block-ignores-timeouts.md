# The wait for a block that another query reads ignored timeouts and interrupts (partly fixed)

**Found by** an independent tester (a model).

**Symptom.** In an outage, two cursors looked up the same uncached key. Neither `max_execution_time` nor `interrupt()` ended the second lookup.

**Cause.** The first query holds the block's mutex in `StandardBufferManager::Pin` while it waits for the daemon. The second waits for that mutex, where the extension can check
nothing. Of six kinds of query, only the index lookup showed it. Scans, filters, `LIMIT`, top-N and long strings ended at their timeout.

**Fix.** A lookup already lists its missing blocks. It now polls until no other thread is reading them, and checks its cancellation meanwhile. For the blocks that it loads itself,
such as an index's, an atomic slot lets only one thread take the mutex.

**Rejected.** A read of one byte from the daemon before each load would add a request to every miss. Reserving a row's blocks until DuckDB has fetched it would make a lookup of a
cached block wait for one that also needs an uncached block.

**Cost.** A lookup that shares a load ends up to an eighth of its wait later, and at most 10 ms.

**Left.** Two lookups that reach a column's block within the same fraction of a millisecond can both pass the check. DuckDB's own reads of an index, as for a constraint, are not
covered.

**Test.** `tests/extension/test_shared_block_waits.py`.
