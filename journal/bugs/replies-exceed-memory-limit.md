# Replies to scans exceeded the daemon's memory limit

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** Eight readers that scanned wide rows at once took their daemon beyond its stated peak.

**Cause.** Each read of up to 16 MiB is loaded before it is sent, and nothing bounded their number.

**Fix.** Reads of more than one block share an eighth of `--memory-limit`. A reservation ends after 1 s, so that a paused client or a
failing object cannot block other scans. Replies that such a client has not received are therefore outside the bound.

**Cost.** Large reads can wait for each other. The effect on speed is not measured.

**Test.** `test_concurrent_scans_of_wide_rows_stay_within_the_memory_limit` in `tests/e2e/test_daemon_bounds.py`.
