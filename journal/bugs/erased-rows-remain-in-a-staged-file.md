# Erased rows remain in a staged file of a directory volume (open)

**Found by** an independent tester (a model).

**Symptom.** The writer of a `file://` volume was killed during a load. The recipe for erasing rows then succeeded, but the rows were still in `.pailfs-staging/*/body`.

**Cause.** `delete_volume` deletes the listed keys, and the directory store lists no staged change. Only a write that is 10 minutes later removes one.

**Fix.** No fix was attempted.

**Test.** `test_delete_removes_the_upload_of_a_killed_process_from_a_directory` is the expected failure.
