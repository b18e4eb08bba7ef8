# One malformed reply to a bulk delete ended the writer

**Finder:** an independent tester (a model), on the daemon.

**Symptom:** A reply with an error for a key that the request lacked ended the daemon.

**Cause:** `object_store` 0.14.3 panics on it, and any panic ends the process.

**Fix:** That call's panic fails only the request. The next collection repeats it.

**Cost:** None.

**Test:** `tests/e2e/test_malformed_replies.py`.
