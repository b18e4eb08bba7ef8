# A transaction without a lease ended with its daemon

**Found by** an independent tester (a model), as a contradiction in the manual.

**Symptom.** With `lease=false`, a transaction on a superseded version failed once its daemon was killed, although the minimum age still protected it.

**Cause.** The next daemon looked for proof of that protection only in the bucket.

**Fix.** The client already keeps the end of the protection on the machine's monotonic clock. The next daemon relies on the version until then.

**Cost.** None.

**Test.** `test_transaction_without_a_lease_continues_within_the_minimum_age` in `tests/extension/test_daemon_restarts.py`.
