# A request got a snapshot without its whole lease

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** While only lease renewals were throttled, a new transaction expired up to 14 s early.

**Cause.** The extension required only that the lease had not ended.

**Fix.** Outside an outage it requires the whole duration, as the daemon does.

**Cost.** None.

**Test.** `refuses_a_version_whose_lease_lacks_its_whole_duration` in `crates/pailfs-duckdb/src/reader/freshness.rs`.

**What failed.** The first fix blocked a named snapshot's requests in an outage, which it recognized by staleness:
`test_named_snapshot_answers_in_an_outage`.
