# `delete` failed in a full store

**Found by** an independent tester (a model), on a full disk. `b5c6ab1` could delete there.

**Cause.** [The commit point of a deletion](delete-harms-other-writers-and-volumes.md) is the PUT of a tombstone.

**Fix.** If the store names a lack of space, and the manifest is unchanged, `delete` removes the history, and stores the tombstone again.

**Rejected.** Deleting data or the manifest first. The room also lets a waiting writer open, and a late DELETE of the manifest would
destroy the next volume.

**Second fix.** The restore points themselves are tiny, so `delete` now also collects the objects that they had kept, and repeats the
tombstone for 30 s, since MinIO updates its quota's usage late.

**Still open.** Both cases need a PUT, and no order of DELETEs replaces it:

- The live data exceed the quota. Deleting data first makes room for a waiting writer, whose confirmed commits would then rest on missing
  objects. Deleting the manifest first has the late DELETE above, and MinIO lets a paused writer recreate it.
- The writer was killed. Without a PUT it looks exactly like an idle one, whose history a refused `delete` must keep. Deleting small
  expendable objects is unsound too: room for the request need not be room for the heartbeat, so a live writer would count as dead. The
  error names `retention URL 0s`, which now works in a full store.

**Cost.** In a full store, `delete` first retries for 30 s. If it still fails, the volume has lost its history.

**Test.** `tests/e2e/test_full_store.py`, `test_delete_frees_a_directory_volume_on_a_disk_without_inodes`, and `tests/known_issues/test_commands.py`.
