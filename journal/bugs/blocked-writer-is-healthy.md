# A writer whose commits failed was healthy

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** `/health` returned 200 for 50 s in which every PUT of the manifest failed.

**Cause.** Any successful write, such as a heartbeat, restarted the 15 s.

**Fix.** A control write counts from its own start, and has its own error.

**Cost.** None.

**Test.** `a_failing_commit_is_an_outage_although_other_writes_succeed` in `crates/pailfs-store/src/retry.rs`.
