# An active reader blocked after its daemon died in an outage

**Found by** an independent tester (a model).

**Symptom.** The reader had every block in memory. From 15 s after its last poll, each request blocked until the outage ended.

**Cause.** Only a daemon with an open volume reported outages, and the next daemon could not open it.

**Fix.** While a restarted daemon opens or joins a volume, it sends a probe each second until the store's first reply. After 12 s of failures, its progress messages have the time of the last failed probe.
A request that arrived before that time gets the current replica, if that meets its `min_version` and `max_staleness`. The last daemon's polls must have been recent or unanswered, so a refusal is not undone.

**Rejected.** Trusting the last daemon's outage, or the duration of the start. Neither shows that the outage has not ended, or that the store is not throttling.

**Cost.** One GET a second for each volume that a restarted daemon is waiting for. Each request waits for a failed probe and the next progress message. A request whose `max_staleness` the replica meets now waits for the next daemon, as one without it does.

**Limit.** An idle or dormant reader has no current replica, and still waits.

**Regression,** found by another independent tester (a model): the store refused the next daemon until that gave up, and a later outage let the revoked reader answer again.
The first patch inferred a refusal from an open that failed without a recent outage, and [missed some](revoked-reader-answers-after-its-refused-daemon-is-killed.md). Daemons now report it.

**Later fixes.** [An outage after a reply, or beside another process](reader-waits-if-its-next-daemon-got-a-reply.md), and [a request that spans two opens](reader-waits-over-15-seconds-after-a-failed-open.md).

**Tests.** `test_outage_does_not_undo_a_short_refusal_of_a_killed_daemon`, `test_outage_does_not_undo_the_refusal_of_the_next_daemon`, `test_active_readers_answer_although_their_daemon_is_killed_in_an_outage` and `test_throttling_of_the_next_daemon_is_no_outage`.
