# A reader with revoked keys answered again in an outage

**Finder:** an independent tester (a model).

**Symptom:** the store refused a reader for several lease durations, and then became unreachable. The reader answered from its cache again.

**Cause:** the rule for reads without a lease looked only at the last read's error.

**Fix:** a poll's denial of access lasts until the store answers a read. Meanwhile the reader has no outage, and its requests fail with that refusal, whether or not its lease has ended.

**Cost:** a reader whose last reply before an outage is a passing denial of access fails for that outage.

**Test:** `test_outage_does_not_restore_revoked_access` in `tests/e2e/test_outage_evidence.py`.
