# `max_staleness` failed just after an outage

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** A request that followed the end of an outage failed with `the bucket is unreachable`.

**Cause.** It trusted a report of the outage that preceded it.

**Fix.** It polls once before it fails.

**Cost.** During an outage, the error takes about 0.6 s more. This follows from the constants.

**Test.** `test_max_staleness_polls_as_soon_as_an_outage_ends` in `tests/extension/test_daemon_restarts.py`.
