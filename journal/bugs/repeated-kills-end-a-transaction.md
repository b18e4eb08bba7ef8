# Repeated kills of the daemon ended a transaction

**Found by** an independent tester (a model), on a reader.

**Symptom.** A transaction failed with `daemon disconnected` when several daemons were killed during one blocked read.

**Cause.** A call reopened its snapshot at most twice.

**Fix.** It does so up to 20 times, like a standby. A limit remains, since a read that crashes the daemon must end.

**Cost.** Such a read now starts 20 daemons before it fails, and each leaves a lease to expire.

**Test.** `test_one_read_outlasts_several_daemons` in `tests/extension/test_daemon_restarts.py`.
