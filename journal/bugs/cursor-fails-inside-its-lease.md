# A cursor failed inside its lease

**Found by** an independent tester (a model), on the core.

**Symptom.** Cursors held six versions, and the store refused the reader's PUTs for over a sixth of the lease duration. The oldest cursor then
got `StaleSnapshotError`, at 26 s of a lease of 120 s.

**Cause.** The reader had reused that cursor's replica. `Worker::run_round` did not open its version again while `wait_for_change` failed,
and the cursor got that error, although it concerns only new snapshots.

**Fix.** Every round opens an awaited version, and only the failure of that open fails its cursors.

**Cost.** If its daemon is also killed during that fault, such a cursor waits instead of failing; a tester (a model) saw over 100 s. An interrupt
or `close()` ends the wait.

**Test.** `test_cursors_outlast_refused_renewals` in `tests/extension/test_released_replicas.py`.
That wait is `test_cursor_outlasts_a_killed_daemon_while_leases_are_refused` in `tests/known_issues/test_availability.py`.
