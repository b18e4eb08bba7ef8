# `at_version` read the files from before a copy

**Found by** an independent tester (a model).

**Symptom.** After `copy --replace`, a version of the source opened, and restored, the target's replaced files.

**Cause.** The takeover skips to a new series and keeps the old files, so its manifest covered every skipped number. Only a follower's takeover was exempt.

**Fix.** A manifest does not have the numbers between its `first_version` and the last version of the writer before it.

**Cost.** None.

**Test.** `copy_skips_versions_without_giving_them_the_replaced_files`.
