# `delete` destroyed an archive that starts with "pailfs"

**Found by** an independent tester (a model), on the commands.

**Symptom.** `delete` replaced a user's `snapshots/backup.tar`, of a directory named `pailfs`, with a tombstone.

**Cause.** [An earlier fix](delete-destroys-a-text-that-starts-with-pailfs.md) excluded only texts. The zeros after a tar member's name
looked like a format number.

**Fix.** One of the magic's last two bytes must also be an uppercase letter, so a record with one damaged byte there is still deleted.
No attempt failed.

**Cost.** None.

**Test.** `test_delete_keeps_an_archive_that_starts_with_the_program_name`.
