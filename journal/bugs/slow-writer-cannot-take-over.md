# A writer with a high latency could not take over

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** At 4.5 s of latency, an open failed after 5 minutes against a writer that never stopped committing.

**Cause.** The old writer paused for at most 8 s, and one attempt needs 9.

**Fix.** A notice that follows another gets up to 24 s. The open then took 68 s.

**Cost.** A slow contender that dies after its second notice can pause commits for 24 s, once.

**Test.** `only_a_repeated_notice_gets_a_long_pause` in `crates/pailfs-engine/tests/writer_requests.rs`.
