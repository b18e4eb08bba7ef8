# A reader with an expired secret answered again in an outage

**Found by** an independent tester (a model).

**Symptom.** The keys of a `credential_chain` secret expired, and their provider failed, so queries failed. Then an outage began, and the reader answered from its last version.

**Cause.** The provider's error replaced the store's `ExpiredToken` with a refusal without a kind. Only a denial of access outlasts an outage.

**Fix.** That error has the kind `AccessDenied`.

**Test.** `test_outage_does_not_undo_the_expiry_of_a_secret` in `tests/e2e/test_secrets.py`.
