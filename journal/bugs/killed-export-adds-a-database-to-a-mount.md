# A killed export added a database to a mount's volume

**Found by** an independent tester (a model).

**Symptom.** An export into a writer mount was killed. Opening the target then failed with a short read, and after a successful repetition with "has several databases".
An export to `MOUNT/latest/x.tmp/a.db` failed with "the store is unreachable".

**Cause.** The mount publishes the unfinished `.pailfs-export-*` like any closed file, and it has a database's header. An export that needs no work directory had that fault before [the others could write to a mount](export-into-a-mount-fails.md), so refusing those again would not have fixed it.
The absent `x.tmp` was not recognized as a part of the mount, so the export created a spill directory, and a temporary volume in it. Without a WAL, such an export succeeded, although a mount never stores that directory.

**Fix.** The choice of a volume's database skips names with that prefix. An export refuses a destination in a mount's `*.tmp` directory.

**Gap,** found by another independent tester (a model): `import --replace` and `copy --replace` still counted that file as a second database, so they did not keep the database's name, and running readers failed. They now skip it too.

**Not chosen.** Writing the header last leaves a second database after a kill before the rename. Deleting other temporary files would break a concurrent export.

**What stays.** The file takes space until it is deleted on a writer mount. Until then, earlier releases need `database`, and the volume can be exported only to a directory. Both errors name the file.

**Test.** `test_file_of_a_killed_export_into_a_mount_is_no_database` and `test_export_into_a_spill_directory_is_refused`.

The expected failure of the remaining file is in `tests/known_issues/test_killed_exports.py`.
