# `export` failed with `PAILFS_PROFILE`

**Found by** an independent tester (a model).

**Symptom.** An export of a version with a WAL said that the profile applies only to an `s3://` URL.

**Cause.** The variable also applied to the temporary `file://` volume, and likewise to a `copy` into a directory.

**Fix.** It does not apply to a directory.

**Wrong guess.** Removing it from the environment of the recovery script: the command itself opens that volume first.

**Cost.** None.

**Test.** `test_profile_variable_does_not_apply_to_a_directory`.
