# An instance closes its readers one after another (open)

**Found by** a developer (a model), with [the same fault of writers](writers-close-one-after-another.md).

**Symptom.** In an outage, the close of an instance takes 1 s for each reader.

**Cause.** DuckDB closes its databases in turn. The last client of a volume waits up to 1 s for the release of the lease, so that a command that follows does not find it.

**Not fixed.** The daemon could omit that wait while another volume's release is overdue. One throttled tenant would then change what a healthy one's `DETACH` guarantees. That was not built.

**Test.** The expected failure `test_instance_closes_its_readers_at_the_same_time` in `tests/known_issues/test_isolation.py`. It first timed `close()`, which returned at once in 4 of 28 runs,
probably because another thread had the last reference to the instance. It now waits for the daemon's log.
