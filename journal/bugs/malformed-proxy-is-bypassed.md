# A malformed proxy variable was ignored

**Found by** an independent tester (a model), as a suspicion.

**Symptom.** With a typo in `HTTP_PROXY`, requests went directly to the store, or timed out without naming the cause.

**Cause.** The HTTP library skips a value that it cannot parse.

**Fix.** A malformed variable that applies to the endpoint fails the open. The error omits its value, which can have a password.

**Cost.** A process that worked despite such a variable needs it corrected or unset.

**Test.** `test_malformed_proxy_is_not_bypassed` in `tests/e2e/test_s3_protocol.py`.
