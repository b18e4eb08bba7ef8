# A writer's transaction saw commits after its `pailfs_version`

**Finder:** an independent tester (a model).

**Symptom:** after `BEGIN; SELECT pailfs_version('db')`, the transaction saw a later commit, which a reader at that version lacked.

**Cause:** only the lookup of the function's name had started the snapshot, and [that now skips the volume](lookup-starts-transaction-in-unused-volume.md).

**Fix:** inside a transaction, the function starts the snapshot of the writer that it names before it reads the version.

**Cost:** there it waits and fails as a query on that writer does.

**Test:** `test_version_of_a_writer_starts_the_snapshot` in `tests/extension/test_other_volumes.py`.
