# A daemon's restart extended the life of a superseded snapshot

**Found by** an independent tester (a model).

**Symptom.** A transaction can keep a superseded snapshot for 35 minutes. Each restart of its daemon started that time again, so an abandoned transaction could delay collection without a bound.

**Cause.** The next daemon dated the supersession by its reopen. The client had only the confirmation time, which on a replica includes the lag, and would end a transaction early.

**Fix.** The client keeps the time of the supersession with the snapshot's source. It takes it from the daemon, or notes when it has itself advanced, which needs no request. Both are at or after the true time.
A reopen after the timeout is refused.

**Limit.** If the daemon is killed before the client has learned of the newer version, the time still starts at the reopen, once.

**Cost.** The socket protocol's version changes.

**Wrong guess.** The first test only inserted rows. A reader applies those to the transaction's own replica, so the transaction read through the newest snapshot.

**Test.** `test_restart_does_not_extend_the_timeout_of_a_superseded_snapshot` in `tests/extension/test_daemon_restarts.py`.
