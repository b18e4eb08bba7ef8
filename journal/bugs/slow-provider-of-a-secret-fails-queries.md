# Queries failed while a slow provider renewed a secret's keys

**Found by** an independent tester (a model). It is a regression of [the fix for a hanging provider](hanging-provider-of-a-secret-gives-old-data.md).

**Symptom.** The keys of a `credential_chain` secret expired, and their provider took 10 s. A query with `max_staleness=0` failed with a denial of access, where it used to wait.

**Cause.** Each poll now ended in a refusal during the load, and a request waits only 5 s through refusals.

**Fix.** That timeout does not apply while the last poll has failed with `PendingKeys`. The load's own timeout of 60 s ends that state, and so does an outage.

**Cost.** If the provider hangs, a query waits up to a minute for its error.

**Test.** `test_query_waits_while_the_provider_of_an_expired_secret_hangs` in `tests/e2e/test_secrets.py`.
