# One HTTP 400 before an outage counted as a revocation

**Finder:** an independent tester (a model). A regression of [the fix for revoked credentials](revoked-reader-answers-in-an-outage.md), in no release.

**Symptom:** if the last reply before an outage was an HTTP 400, as from a proxy that shuts down, cached queries failed for the whole outage.

**Cause:** each refusal of a poll lasted until the store answered a read.

**Fix:** only a denial of access outlasts a failed read, and no other refusal replaces it. Other refusals still count while the store repeats them.

**Test:** `only_a_denial_of_access_outlasts_a_failed_read` in `crates/pailfs-store/src/health.rs`.
