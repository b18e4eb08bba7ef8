# SIGTERM of a starting daemon ended a transaction

**Found by** an independent tester (a model), on readers and standbys.

**Symptom.** A replacement daemon that waited through an outage got SIGTERM. A reader's transaction failed, and a standby exited. Both survived SIGKILL.

**Cause.** `pailfs serve` reported the signal as a failed open, after which a client starts no other daemon.

**Fix.** A replacement, or a standby's daemon, reports a disconnection, as the client sees after SIGKILL.

**A regression,** found by an independent tester (a model): the first fix did so for every open. A service that was stopped together with its starting daemon
then kept waiting, and its open later fenced the live writer. A first open now fails, as before.

**Cost.** Signalling a standby's starting daemon no longer ends its attach. Interrupt the client.

**Tests.** The two named `test_sigterm_of_a_starting_daemon_*` in `tests/extension/test_daemon_restarts.py`.
