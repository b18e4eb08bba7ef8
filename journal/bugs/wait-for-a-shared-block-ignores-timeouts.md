# The wait for a block that another query reads ignores timeouts and interrupts (open)

**Found by** an independent tester (a model).

**Symptom.** In an outage, two cursors looked up the same uncached key. Neither `max_execution_time` nor `interrupt()` ended the second lookup.

**Cause.** The first query holds the block's mutex in `StandardBufferManager::Pin` while it waits for the daemon. The second waits for that mutex, where the extension can check
nothing.

**Fix.** No fix was attempted.

**Test.** `test_timeout_ends_the_wait_for_a_block_that_another_query_reads` is the expected failure.
