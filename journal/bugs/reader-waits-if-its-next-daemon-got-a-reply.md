# A reader waited through an outage if its next daemon had got a reply

**Found by** an independent tester (a model). The author of the fix (a model) found the second form in the code.

**Symptom.** A reader's daemon was killed, the next one got 503, and an outage began before it had opened the volume. Cached queries waited until the outage ended.
So did the readers of every process but the one that started the next daemon, even without that reply.

**Cause.** The probes stopped at the first reply of any kind, so that a refusal would not be undone. The other processes were waiting in `pailfs serve` for the read that proves their access, which sent no probes.

**Fix.** A refusal is now [reported](revoked-reader-answers-after-its-refused-daemon-is-killed.md), so a probe is sent in each second without a reply. In a restart, `pailfs serve` sends probes and progress messages too,
and so does a client's wait for another client's open. Probes read a key that nothing writes, as those of polls do: a store that blocks only the manifest has no outage.

**Cost.** One GET a second for each restarting reader whose store is silent. None is sent while the store is reachable and limits the bucket's reads.

**Tests.** `test_reader_answers_in_an_outage_that_follows_throttling_of_its_next_daemon` and `test_readers_of_two_processes_answer_after_their_daemon_is_killed` in `tests/extension/test_restarts_in_outages.py`.
