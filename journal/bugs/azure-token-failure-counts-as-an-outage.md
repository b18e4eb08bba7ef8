# A failure of Azure's token service counted as an outage of the store

**Finder:** an independent tester (a model).

**Symptom:** the token service answered 500 in the last five minutes of a token. The reader sent no further request to the store, and returned old rows without an error.
A token that the store refused early was also never replaced.

**Cause:** the providers of `object_store` fetch a token inside a request, and return their error instead of the valid token. That error looked like the store's.

**Fix:** `azure_credentials.rs` puts them behind `CredentialCache`, like the credentials of the other stores. A provider hides its token's expiry, so it is asked each 30 s, and is replaced after a 401 or 403.

**A regression of the first fix:** it loaded the first token before any request, so a standby or a follower that started in an outage of the network failed after 3 s. A second tester found that.
The first request now loads it, as before. No reader has data at that time.

**Test:** `test_failure_of_azures_token_service_fails_no_request` in `tests/e2e/test_outage_evidence.py`.
