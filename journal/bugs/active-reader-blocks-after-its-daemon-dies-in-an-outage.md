# An active reader blocked after its daemon died in an outage

**Found by** an independent tester (a model).

**Symptom.** The reader had every block in memory. From 15 s after its last poll, each request blocked until the outage ended.

**Cause.** Only a daemon with an open volume reported outages, and the next daemon could not open it.

**Fix.** While a restarted daemon opens or joins a volume, it sends a probe each second until the store's first reply. After 12 s of failures, its progress messages have the time of the last failed probe.
A request that arrived before that time gets the current replica, if that meets its `min_version` and `max_staleness`. The last daemon's polls must have been recent or unanswered, so a refusal is not undone.

**Rejected.** Trusting the last daemon's outage, or the duration of the start. Neither shows that the outage has not ended, or that the store is not throttling.

**Cost.** One GET a second for each volume that a restarted daemon is waiting for. Each request waits for a failed probe and the next progress message. A request whose `max_staleness` the replica meets now waits for the next daemon, as one without it does.

**Limits.** An idle or dormant reader has no current replica, and still waits. So does a process that must prove its credentials to a daemon that another has started, since that read precedes the probes.

**Tests.** `test_active_readers_answer_although_their_daemon_is_killed_in_an_outage` and `test_throttling_of_the_next_daemon_is_no_outage`.
