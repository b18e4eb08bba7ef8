# The lease did not cover the manifest that a client held

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** After SIGKILL of a daemon, a transaction failed with `snapshot expired` if its process had been paused, or if it had
outlasted `idle_timeout`.

**Cause.** The daemon moves its latest snapshot to each manifest that has the same files, and raises its lease. The client fetched that
manifest only later, and for one of its snapshots.

**Fix.** The daemon pins each manifest that it has sent, until the client confirms a newer one or the snapshot is released. The client
refreshes all snapshots of its newest version.

**Cost.** A paused client keeps one more manifest's objects in the bucket. The socket protocol has version 6.

**Test.** `test_lease_covers_the_manifest_of_a_paused_client` and `test_transaction_that_outlasts_the_idle_timeout_continues` in
`tests/extension/test_daemon_restarts.py`.
