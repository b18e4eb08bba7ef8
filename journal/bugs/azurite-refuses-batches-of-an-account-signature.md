# Azurite answers 500 to each delete under an account SAS

**Found by** an independent tester (a model), as a lead on `gc`. It is a fault of Azurite 3.35.0, and pailfs is unchanged.

**Symptom.** With an account SAS, `gc` fails after 30 s with "HTTP 500", and leases and probes remain. With a container SAS or an account key, it works.

**Cause.** pailfs deletes by a container's Blob Batch. Azurite's table of account permissions has `Service_SubmitBatch` and lacks `Container_SubmitBatch`, and its authenticator throws for a missing operation.

**Rejected.** Single deletes after a 500: they would multiply the requests in a real outage, for an emulator's gap. An account SAS has not been tried on Azure itself.
