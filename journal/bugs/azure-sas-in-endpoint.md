# An Azure SAS token appeared in errors, and its connection string was refused

**Found by** an independent tester (a model), on Azure's settings.

**Symptom.** With a "Blob service SAS URL" as `BlobEndpoint`, errors quoted the signature. Azure's connection string for a SAS, which
has no `AccountName`, was refused.

**Cause.** Only S3's endpoint was validated, and an account name was always required.

**Fix.** An endpoint's query is used as its token. The rest passes S3's validation, which quotes nothing. A token and an endpoint need no account name.

**Cost.** None.

**Test.** `test_azure_token_is_sent_and_never_quoted` in `tests/e2e/test_key_sources.py`.
