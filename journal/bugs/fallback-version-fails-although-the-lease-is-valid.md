# An idle reader's fallback version failed although the lease was valid

**Finder:** an independent tester (a model).

**Symptom:** an uncached read failed 2 s into its wait in an outage with "its lease was not renewed in time", although the reader's lease was under a minute old.

**Cause:** the last used version is detached from the lease once the idle daemon has adopted a later one. Its reads behaved as if the reader's lease had ended.

**Fix:** a detached term refers to the term that it came from, and a read waits for the sync timeout while that one is valid. The version still keeps nothing in the bucket, so the read fails after the outage if its objects have been collected.

**Cost:** such a read blocks its thread for longer.

**Test:** `uncached_read_of_a_detached_snapshot_waits_while_the_lease_is_valid` in `crates/pailfs-engine/tests/suspension.rs`.
