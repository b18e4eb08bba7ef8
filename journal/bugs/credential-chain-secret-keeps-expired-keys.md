# A `credential_chain` secret kept expired keys

**Found by** an independent tester (a model).

**Symptom.** The temporary keys of such a secret expired. The next commit failed and the writer ended, although the provider had new keys. With `REFRESH auto`, or without the
secret, they were renewed.

**Cause.** `Secret::set_variables` left a chain's keys to the daemon only if the secret had `refresh_info`. Otherwise it copied them to variables, which take precedence over the
provider.

**Fix.** The keys reach the daemon in a variable of their own. It signs with them until the store says that they have expired, then loads its providers, and resends the request.
A denial replaces nothing. The keys and the providers' inputs are both part of the daemon's identity.

**Rejected.** Ignoring the secret's keys: without `REFRESH`, a secret does not record its `PROFILE`, `CHAIN` or role, so a secret that works today would start with another
identity. Comparing its key id with the providers' works only for providers that cache, and not for web identity or SSO.

**Cost.** After the expiry, the daemon has the identity of the process's default chain, even if the secret named another profile. `REFRESH auto` keeps the profile.

**Gap,** found by another independent tester (a model): the load ran inside the request, whose timeout cancelled a provider of 15 s each time. It now has a task of its own.

**Regression,** found by an independent tester (a model), from the code: a secret with its own `ENDPOINT` got the process's default credentials, so their session token reached another service.
The providers now replace the keys only if the secret's endpoint is that of the variables, or Amazon S3 without them, and the profile names no other. Such a secret otherwise needs `REFRESH auto`.

**Test.** The last five tests of `tests/e2e/test_secrets.py`. They edit a stored `http` secret, since the tests lack the `aws` extension.
