# On MinIO, a reader with revoked keys answered again in an outage

**Finder:** the full test run.

**Symptom:** the store refused a reader's poll, and then became unreachable. The reader answered from its cache. The emulator did not show it.

**Cause:** on MinIO, a poll reads the manifest and the owner record concurrently. If the record's refusal arrived first, it canceled the read of the manifest, and only that read's refusal is remembered.

**Wrong guess:** that another request replaced the remembered refusal. It had never been recorded.

**Fix:** after a refusal of the record, the poll waits for the manifest's reply.

**Cost:** such a poll fails only when the slower of its two reads ends.

**Test:** `test_outage_does_not_restore_revoked_access` in `tests/e2e/test_outage_evidence.py`, with `PAILFS_TEST_STORE=minio`.
