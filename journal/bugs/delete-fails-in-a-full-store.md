# `delete` failed in a full store

**Found by** an independent tester (a model), on a full disk. `b5c6ab1` could delete there.

**Cause.** [The commit point of a deletion](delete-harms-other-writers-and-volumes.md) is the PUT of a tombstone.

**Fix.** If the store names a lack of space, and the manifest is unchanged, `delete` removes the history, and stores the tombstone again.

**Rejected.** Deleting data or the manifest first. The room also lets a waiting writer open, and a late DELETE of the manifest would
destroy the next volume.

**Still open.** Without a history, or if the store is over its limit by more than that, `delete` fails. `gc` then frees what the history
had kept.

**Cost.** In a full store, `delete` first retries for 30 s. If it still fails, the volume has lost its history.

**Test.** `test_delete_frees_a_directory_volume_on_a_disk_without_inodes`, and `tests/known_issues/test_commands.py`.
