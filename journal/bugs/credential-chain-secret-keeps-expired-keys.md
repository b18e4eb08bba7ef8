# A `credential_chain` secret keeps expired keys (open)

**Found by** an independent tester (a model).

**Symptom.** The temporary keys of such a secret expired. The next commit failed and the writer ended, although the provider had new keys. With `REFRESH auto`, or without the
secret, they are renewed.

**Cause.** `Secret::set_variables` leaves a chain's keys to the daemon only if the secret has `refresh_info`. Otherwise it copies them to variables, which take precedence over the
provider.

**Fix.** No fix was attempted.

**Test.** `test_expired_keys_of_a_credential_chain_secret_are_renewed` is the expected failure. It edits a stored `http` secret, since the tests lack the `aws` extension.
