# Connections to the metrics port were unbounded

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** 1,000 unfinished requests took a daemon beyond its memory limit.

**Cause.** The server had no limit on connections, and a buffer of 408 KiB for each.

**Fix.** A header has at most 32 KiB, and the 129th connection replaces the oldest.

**Cost.** None.

**Test.** `test_unfinished_metrics_requests_use_bounded_memory` in `tests/e2e/test_daemon_bounds.py`.
