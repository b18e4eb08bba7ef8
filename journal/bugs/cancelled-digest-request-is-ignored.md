# A query with an equality filter outlasted its timeout and Ctrl-C

**Finder:** an independent tester (a model), on the equality index.

**Symptom:** with a paused daemon, a query with a `max_execution_time` of 0.5 s returned its result after 6.9 s. Ctrl-C did not end such a query either.

**Cause:** a content key needs the daemon's digests, and any failure of that request meant "no key". The cancellation was lost, so each row group waited
again: 0.1 s after a timeout, and 1 s after Ctrl-C. DuckDB checks its deadline only in every 256th `InterruptCheck`. Partial aggregates use the same keys.

**Fix:** `ContentKeys::FindKey` checks for a cancellation after a failed request. No attempt failed.

**Left:** the first such query after a checkpoint waits for the daemon, although all of its blocks are in memory. A short limit on that wait would
turn reuse off whenever the machine is busy.

**Test:** `test_timeout_in_a_request_for_digests_ends_the_query` in `tests/extension/test_equality_scan.py`.
