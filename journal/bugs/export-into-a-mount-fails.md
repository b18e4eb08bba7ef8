# `export` into a mount failed

**Found by** an independent tester (a model).

**Symptom.** The export of a single file, or of a database with a WAL, failed with "Operation not permitted" if its destination was on a writer mount.

**Cause.** Both use a work directory beside the destination, and a mount has no subdirectories.

**Fix.** For a destination in one of the user's mounts, the work directory is in `TMPDIR`. Each finished file is copied to a temporary name on the mount, synced and renamed.

An independent tester (a model) then found that every user could read that directory, which only the destination's parent had protected. Its mode is now 700.

**Not chosen.** A `*.tmp` directory of the mount is local too, but its files cannot be renamed out of it.

**Cost.** `TMPDIR` needs twice the database's size. Another user's mount is not recognized.

**Test.** `test_database_with_a_wal_is_exported_into_a_mount`, which was an expected failure, and `test_export_into_a_mount_has_a_private_work_directory`.
