# A reader gave old data while the provider of its expired secret hung

**Found by** an independent tester (a model). It is a regression of [the renewal of a secret's keys](credential-chain-secret-keeps-expired-keys.md).

**Symptom.** The keys of a `credential_chain` secret expired, and their provider did not answer. The store refused each request at once, but the reader answered with data that was up to a minute old.

**Cause.** The refused request waited for the provider until its own timeout, which counted as a request without a reply, and so as an outage.

**Fix.** After 1 s, the request fails with a denial of access. The load continues in its own task. No other request waits for a provider.

**Regression.** [A slow provider then failed queries](slow-provider-of-a-secret-fails-queries.md).

**Failed attempt.** A wait of 4 s fixed the polls, which have no duplicates. Every other request gets one each 2 s, so one was always in flight, and the attempt still timed out.

**Test.** `test_query_waits_while_the_provider_of_an_expired_secret_hangs` in `tests/e2e/test_secrets.py`.
