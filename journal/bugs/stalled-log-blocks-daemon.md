# A stalled cache disk blocked the whole daemon

**Finder:** an independent tester (a model), on the daemon.

**Symptom:** With the cache's file system frozen, one failed poll blocked every query, and `/health`.

**Cause:** The log is in the cache directory, and was written synchronously under locks that every request needs.

**Fix:** A thread writes the log. A caller waits for its message for up to 1 s, and not at all once one has timed out.

**Rejected:** a queue without any wait loses the last messages at an exit, and those explain it.

**Cost:** While the log is stalled, messages beyond 1,024 are discarded.

**Test:** `test_stalled_log_blocks_no_request` in `tests/e2e/test_local_faults.py`.
