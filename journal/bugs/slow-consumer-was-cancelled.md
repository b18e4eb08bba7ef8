# A schema change cancelled a slow consumer's result

**Found by** an independent tester (a model), on the extension.

**Symptom.** A client of the writer that fetched a batch every 7 s got an error when another connection created a macro. A
local file returns all rows.

**Cause.** The commit needs a checkpoint, which the result's snapshot blocks. A slow consumer cannot be told from an abandoned
result, so both were cancelled after 5 s.

**Fix.** The query first gets 3 s to finish into a larger buffer, which ends its snapshot and keeps its rows. All such buffers
of an instance share an eighth of `memory_limit`, and at most 1 GiB.

**What remains.** A result is still cancelled, with the documented error, if it exceeds either limit, if `threads` is 1, if the client
has set `max_streaming_buffer_size`, or on a reader at `max_replicas`. Spilling would only move the limit: an abandoned scan
of the whole database must not delay a commit until it has been copied. A result with no fetch at all is cancelled too. Its
client has not yet chosen between streaming and materializing, and DuckDB would dereference a null collection if the extension
chose the first and the client the second.

**Cost.** That memory, which DuckDB does not count. Beside a larger result, the commit waits 8 s instead of 5 s.

**Tests.** `test_migration_keeps_a_slow_result_that_fits_into_memory` and the next in `tests/extension/test_idle_results.py`.
