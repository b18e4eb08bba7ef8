# One blocked scan takes all threads of its instance

**Found by** an independent tester (a model).

**Symptom.** Beside one scan that waited for an unreachable or throttled store, cached queries and other tenants' queries waited too, and ignored `max_execution_time`.
A `LIMIT` on cached rows, the next statement and `close` waited for blocks that nothing needed.

**Cause.** The scan's read-ahead filled both of DuckDB's thread pools with blocked reads, and only an interrupt or a timeout ended those.

**Fix.** Each scan has [its own threads](../read-ahead-threads.md), whose reads end with the scan or its query.

**Cost.** A thread start for each burst of loads.

**Test.** `tests/extension/test_blocked_scans.py`.
