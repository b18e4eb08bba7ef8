# A slow store delays the refusal of a request in an outage

**Found by** one failure of `test_freshness_control_and_held_cursors_while_the_writer_forks`, on MinIO at a load average of 128.

**Symptom.** A request with `min_version` waited through the test's outage of 6 s, and then got a right answer. The test requires a refusal.

**Cause.** Before it reports an outage, `Reader::wait_for_head_or_outage` gives its polls four times the store's average latency. A request
that arrives at the start of an outage needs two such reports. With 700 ms of latency on the emulator, the same assertion failed for
`max_staleness`; with 300 ms it passed. MinIO's latency in the failed run was not recorded.

**Not changed.** That wait keeps sporadic errors of a slow store from failing requests, and no answer breaks its requirement.
