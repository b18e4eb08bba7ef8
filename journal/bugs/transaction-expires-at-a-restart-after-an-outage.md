# A transaction expires at a daemon's restart after an outage (open)

**Found by** an independent tester (a model).

**Symptom.** The timeout of a transaction's superseded snapshot ends during an outage, so the daemon keeps the snapshot for another lease duration. If the daemon is killed in that time, the next read fails with `snapshot expired`.

**Cause.** From the source: the daemon keeps such a snapshot without a lease (`Snapshot::detach_from_lease`), and a reopen requires one. `SnapshotSet::reopen_snapshot` would also refuse it for its `superseded_at`, because the client does not
know the time of the outage.

**Fix.** None was attempted. It needs a reopen without a lease, and the outage's end in the socket protocol.

**Test.** The expected failure `test_snapshot_that_an_outage_has_extended_outlives_its_daemon` in `tests/known_issues/test_transaction_outcomes.py`. It passes without the kill.
