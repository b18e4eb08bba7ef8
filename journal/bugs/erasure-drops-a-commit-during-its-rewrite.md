# An erasure dropped a commit from during its rewrite

**Found by** an independent tester (a model).

**Symptom.** A job committed a row while the manual's recipe copied the database. Both blocks exited with 0, and the row was gone with the history.

**Cause.** The snapshot's name had the version from after the rewrite. The job had fenced the recipe's writer, whose failed close is only logged.
The shell block had the same fault: it read the version before `verify`, which downloads the whole rewrite.

**Fix.** The recipe reads the version before it opens the writer for the rewrite, which changes no file. It compares that version directly before the `delete`.

**Not chosen.** `writer.version` of the deleting writer, because the checkpoint of its close is a later version.

**Second fix.** A writer could still open, commit and close between the last `status` and the `delete`. The condition of `delete`'s tombstone is the manifest that it has read before its prompt.
So the recipe now compares the version while that prompt waits, and then answers it. An option `--if-version` would be shorter, and was left out as a new feature.

**Test.** `test_erasure_keeps_a_commit_from_during_its_rewrite`, `test_erasure_keeps_a_commit_from_during_its_verification` and `test_erasure_keeps_a_commit_that_follows_its_last_status`.
