# An erasure dropped a commit from during its rewrite

**Found by** an independent tester (a model).

**Symptom.** A job committed a row while the manual's recipe copied the database. Both blocks exited with 0, and the row was gone with the history.

**Cause.** The snapshot's name had the version from after the rewrite. The job had fenced the recipe's writer, whose failed close is only logged.
The shell block had the same fault: it read the version before `verify`, which downloads the whole rewrite.

**Fix.** The recipe reads the version before it opens the writer for the rewrite, which changes no file. It compares that version directly before the `delete`.

**Not chosen.** `writer.version` of the deleting writer, because the checkpoint of its close is a later version.

**What stays.** A writer that opens, commits and closes between the last `status` and the `delete`. The recipe requires stopped writers.

**Test.** `test_erasure_keeps_a_commit_from_during_its_rewrite` and `test_erasure_keeps_a_commit_from_during_its_verification`.
