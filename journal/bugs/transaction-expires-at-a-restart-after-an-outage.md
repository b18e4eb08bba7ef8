# A transaction expired at a daemon's restart after an outage

**Found by** an independent tester (a model).

**Symptom.** The timeout of a transaction's superseded snapshot ended during an outage, so the daemon kept the snapshot for another lease duration. If the daemon was killed in that time, the next read failed with `snapshot expired`.

**Cause.** The daemon keeps such a snapshot without a lease, and a reopen required one. The next daemon also refused it for its timeout, because it did not know of the outage.

**Fix.** A daemon sends the start and the end of each outage on the control connection, [with its denials](revoked-reader-answers-after-its-refused-daemon-is-killed.md). The reader adds the failed probes of its restarts,
and passes the latest time to each new daemon. For a lease duration after that time, a reopen ignores the timeout, and continues without a lease if the old one no longer protects the version. Such a read returns the right bytes or an error.

**Rejected.** Taking the time from the reports of freshness. A reader whose only work is one long transaction is idle, and requests none.

**Cost.** The socket protocol changes. A restart after an outage needs one more local request.

**Test.** `test_snapshot_that_an_outage_has_extended_outlives_its_daemon` in `tests/extension/test_daemon_restarts.py`.
