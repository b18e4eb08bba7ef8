# An idle reader relied on polls that had failed long ago

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** One failed poll made an idle daemon `stale`. And 7 s after an outage, a query got data that was 37 s old, while the store
had a latency of 1.5 s.

**Cause.** An idle daemon repeated a failed poll only after 10 s, and a failure counted as an outage for 12 s.

**Fix.** A daemon that has missed a poll polls each second. Failures count only while one has occurred in the last 3 s.

**Cost.** Idle daemons poll at the full rate during an outage. A request can still get the old snapshot for about 4 s after an outage
ends.

**Test.** `test_idle_reader_repeats_a_failed_poll` in `tests/e2e/test_daemon_bounds.py`.
