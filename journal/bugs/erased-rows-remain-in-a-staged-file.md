# Erased rows remained in a staged file of a directory volume

**Found by** an independent tester (a model).

**Symptom.** The writer of a `file://` volume was killed during a load. The recipe for erasing rows then succeeded, but the rows were still in `.pailfs-staging/*/body`.

**Cause.** `delete_volume` deletes the listed keys, and the directory store lists no staged change. Only a write that is 10 minutes later removes one.

**Fix.** The deletion also removes every staged change. A running one starts again, as it does after any concurrent change of its key.

**Rejected.** A lock that shows whether a change's process is alive. Where locks are local to a machine, two machines would restart each other's changes without end.

**Test.** `test_delete_removes_the_upload_of_a_killed_process_from_a_directory` in `tests/e2e/test_erasure.py`.
