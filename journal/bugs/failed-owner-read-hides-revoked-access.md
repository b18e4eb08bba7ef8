# A failed read of the owner record hid revoked access

**Finder:** a developer (a model), by reading [the fix for its refusal](refused-owner-record-hides-revoked-access.md).

**Symptom:** on MinIO, the read of `owner` was throttled or reset before the manifest's denial arrived. The reader did not remember that denial, so its revoked access could count as an outage.

**Cause:** any error of that read, except a refusal, canceled the read of the manifest.

**Fix:** no error of it does.

**Cost:** such a poll fails only when the read of the manifest ends.

**Test:** `crates/pailfs-engine/tests/revoked_access.rs`.
