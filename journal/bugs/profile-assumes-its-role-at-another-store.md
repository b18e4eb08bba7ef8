# A profile assumes its role at another store

**Found by** an independent tester (a model).

**Symptom.** With the source's provider in `AWS_ENDPOINT_URL`, `copy --target-profile` sent the target's `AssumeRole` request there, with its identity token, and failed.

**Cause.** Only the S3 client ignored the variables. The SDK's providers read the process's environment, in which that variable overrides the profile for STS and SSO.

**Fix.** The profile's provider gets an environment without `AWS_*` variables, except those that name the profile files and, for a `credential_source`, the machine's role.
Only the SDK's default chain accepts an environment, and only with its `test-util` feature. The chain's other providers find no variables, and the instance's role is disabled.
Rewriting the requests in the HTTP client would break their signatures. Removing the variables from the process would also hide them from the source.

**Limit.** `credential_source = Environment` asks for the variables' keys, and keeps their endpoint. A `credential_process` inherits the whole environment, as under the AWS CLI.

**Cost.** A profile's endpoint for STS or SSO must be in the profile.

**Test.** `test_exclusive_profile_sends_nothing_to_the_endpoints_of_the_variables` in `tests/e2e/test_credentials.py`.
