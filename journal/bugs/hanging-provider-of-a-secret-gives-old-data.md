# A reader gave old data while the provider of its expired secret hung

**Found by** an independent tester (a model). It is a regression of [the renewal of a secret's keys](credential-chain-secret-keeps-expired-keys.md).

**Symptom.** The keys of a `credential_chain` secret expired, and their provider did not answer. The store refused each request at once, but the reader answered with data that was up to a minute old.

**Cause.** The refused request waited for the provider until its own timeout, which counted as a request without a reply, and so as an outage.

**Fix.** After 4 s, the request returns the store's refusal. The load continues in its own task. No other request waits for a provider.

**Cost.** An attach whose secret has already expired fails if the provider takes over 4 s. That limit was 6 s.

**Test.** `test_expired_secret_is_a_refusal_while_its_provider_hangs` in `tests/e2e/test_secrets.py`.
