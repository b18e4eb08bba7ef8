# An idle reader's request hung in an outage

**Found by** an independent tester (a model), on the core.

**Symptom.** A reader had no request for 60 s while the writer committed, and then lost the store. Its requests were still blocked after 400 s,
also with `max_staleness=2`.

**Cause.** An idle reader releases its snapshot, and its daemon adopts new versions without downloading their WAL. The next request waited for
that WAL, and `max_staleness` was checked only against a current replica.

**Fix.** Without a current replica, `max_staleness` applies to the daemon's latest version. Any other request fails once it has waited through
14 s of an outage. The open continues in the background.

**Rejected.** Serving the last replica. Its snapshot is released, so no lease protects its blocks.

**Cost.** Such a request gets an error after 14 s, where it used to outlast a longer outage.

**Test.** `test_idle_reader_fails_in_an_outage_and_then_advances` in `tests/extension/test_released_replicas.py`.
The promised answer is `test_idle_reader_answers_from_its_last_snapshot_in_an_outage` in `tests/known_issues/test_availability.py`.
