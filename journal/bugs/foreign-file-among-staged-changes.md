# A foreign file in `.pailfs-staging` stopped a `file://` volume

**Found by** an independent tester (a model), as a lead on `delete`.

**Symptom.** Once a file such as `.DS_Store` in that directory was 10 minutes old, every write and every delete of an object failed. At any age, it ended `delete`'s removal of incomplete uploads early, without an error.

**Cause.** Each entry was taken for the directory of a change.

**Fix.** Entries that are no directories are skipped, and stay.

**Test.** `foreign_file_among_the_changes_fails_no_write_and_hides_no_change`.
