# A failing scan blocked the other readers of its daemon

**Found by** an independent tester (a model), on two readers that shared a daemon.

**Symptom.** While the store failed the reads of one table, a scan of another waited for up to `--sync-timeout`, even after the first scan had
been cancelled.

**Cause.** A download kept its share of the download buffer through all retries, and nothing ended it when its callers had gone.

**Fix.**

- A download that has been failing for 0.5 s releases its share between attempts.
- A cancelled read ends its scan's prefetches, and a download without a caller ends within 2 s.

**What remains.** A download that gets no reply looks like a slow one, so it keeps its share until its timeout, while its query runs.

**Cost.** One timer for each download. If another query of the session is cancelled while it reads a scan's block, that scan reads one window
without prefetch. Unmeasured.

**Test.** `test_failing_scan_does_not_block_another_reader_of_its_daemon` in `tests/extension/test_reader_waits.py`.
