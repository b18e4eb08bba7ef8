# A step of the store's clock ended a reopened transaction

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** After SIGKILL of a daemon and a step of one hour, a transaction of a few seconds failed. Separately, the status gave a
reopened snapshot the machine's uptime as its age.

**Cause.** The new daemon had only the store's timestamps for the old lease's age, and no time for the snapshot.

**Fix.** A client keeps the end of the lease and the snapshot's last confirmation, on the machine's monotonic clock, and passes them
on. The old lease must still exist.

**Cost.** None.

**Test.** `test_reopen_waits_for_the_store_and_ignores_a_step_of_its_clock` in `tests/extension/test_daemon_restarts.py`.
