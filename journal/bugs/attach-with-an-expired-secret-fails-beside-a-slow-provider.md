# An attach with an expired secret failed if its provider was slow

**Found by** an independent tester (a model).

**Symptom.** The keys of a `credential_chain` secret had expired before the daemon started, and their provider took 10 s. Each `ATTACH` failed after 6 s with `the store is unreachable`.

**Cause.** The open's first request waited for the provider within its own timeout, and the load ended with the daemon.

**Fix.** While the load runs, the request's [denial](hanging-provider-of-a-secret-gives-old-data.md) has the kind `PendingKeys`. A call that otherwise fails at its first refusal repeats that one for 60 s, as long as a start without a secret waits.

**Cost.** If the provider hangs, that attach fails after a minute, and not after 6 s.

**Limit.** Once a load has failed, a request waits only 1 s for a later one, and then reports that first error. Otherwise a provider that fails slowly would never give an error.
The later load continues, and requests succeed once it has.

**Test.** `test_attach_with_an_expired_secret_waits_for_a_slow_provider` in `tests/e2e/test_secrets.py`.
