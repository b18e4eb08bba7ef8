# An active reader blocked after its daemon died in an outage

**Found by** an independent tester (a model).

**Symptom.** The reader had every block in memory. From 15 s after its last poll, each request blocked until the outage ended.

**Cause.** Only a daemon with an open volume reported outages, and the next daemon could not open it.

**Fix.** While a restarted daemon opens or joins a volume, it sends a probe each second until the store's first reply. After 12 s of failures, its progress messages have the time of the last failed probe.
A request that arrived before that time gets the current replica, if that meets its `min_version` and `max_staleness`. The last daemon's polls must have been recent or unanswered, so a refusal is not undone.

**Rejected.** Trusting the last daemon's outage, or the duration of the start. Neither shows that the outage has not ended, or that the store is not throttling.

**Cost.** One GET a second for each volume that a restarted daemon is waiting for. Each request waits for a failed probe and the next progress message. A request whose `max_staleness` the replica meets now waits for the next daemon, as one without it does.

**Limits.** An idle or dormant reader has no current replica, and still waits. So does a process that must prove its credentials to a daemon that another has started, since that read precedes the probes.

**Regression,** found by another independent tester (a model): the store refused the next daemon until that gave up, and a later outage let the revoked reader answer again.
An open that fails without a report of an outage from the last 30 s now disables these answers until a daemon has opened the volume. That includes an open that throttling has ended.
A refusal is still undone if it falls between two outages and starts in an open's last 30 s, or if the refused daemon is killed.
A refusal of the last daemon was inferred from a staleness above 14 s, which missed a shorter one. The daemon now reports it.

**Open.** The probes stop at any reply, so a request waits if the next daemon was throttled before the outage. The same tester found that.
`test_reader_answers_in_an_outage_that_follows_throttling_of_its_next_daemon` is the expected failure. No fix was attempted.

**Tests.** `test_outage_does_not_undo_a_short_refusal_of_a_killed_daemon`, `test_outage_does_not_undo_the_refusal_of_the_next_daemon`, `test_active_readers_answer_although_their_daemon_is_killed_in_an_outage` and `test_throttling_of_the_next_daemon_is_no_outage`.
