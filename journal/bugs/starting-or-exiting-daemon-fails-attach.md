# A starting or exiting daemon failed an attach

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** Under throttling, readers split over several daemons, or failed on the metrics port. So did an attach beside the last
detach. An attach whose starting daemon was killed started no other.

**Cause.** A starting daemon answered nothing, and so looked paused. An exiting one freed its name before its port.

**Fix.** A starting daemon tells clients to wait. An exiting one closes the port at once, and a bind is retried for 2 s. A daemon that
replaces or bypasses another runs without a port that is in use, and reports that in `task_errors`.

**Cost.** A port that another program uses is reported 2 s later.

**Test.** `test_readers_wait_for_one_throttled_daemon` and the two beside it in `tests/extension/test_daemon_restarts.py`.
