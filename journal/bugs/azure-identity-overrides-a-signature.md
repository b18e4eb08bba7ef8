# An Azure identity overrode the signature of a connection string

**Found by** an independent tester (a model).

**Symptom.** With the variables of a service principal, pailfs sent that principal's token instead of the connection string's shared access signature, and the attach was denied.

**Cause.** `connect_container` adds the string's fields to `MicrosoftAzureBuilder::from_env()`, which prefers any key or identity to a signature.

**Fix.** `choose_credential_type` selects the connection string's key or signature, and otherwise prefers `AZURE_STORAGE_SAS_TOKEN` to an identity. The same mistake let
`AZURE_STORAGE_KEY` override the string's signature, `AZURE_STORAGE_TOKEN` its key, and `AZURE_STORAGE_SAS_TOKEN` the token in its `BlobEndpoint`. An explicit `AZURE_CREDENTIAL_TYPE` still decides.

**Cost.** A process that has both a signature and an identity now uses the signature.

**Test.** `test_azure_storage_credential_precedes_an_identity` in `tests/e2e/test_key_sources.py`.
