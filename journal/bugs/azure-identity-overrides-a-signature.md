# An Azure identity overrides the signature of a connection string (open)

**Found by** an independent tester (a model).

**Symptom.** With the variables of a service principal, pailfs sent that principal's token instead of the connection string's shared access signature, and the attach was denied.

**Cause.** `connect_container` adds the string's fields to `MicrosoftAzureBuilder::from_env()`, which prefers any key or identity to a signature.

**Fix.** No fix was attempted.

**Test.** `test_signature_of_a_connection_string_overrides_an_azure_identity` is the expected failure.
