# A parent kept the foreign key of a dropped or renamed child

Found by an independent tester (a model), on the extension's writer. After `DROP SEQUENCE ... CASCADE` had dropped a
child, or stock DuckDB had renamed one before an import, a `DELETE` from the parent failed, left orphans or invalidated
the instance.

**Cause.** The parent stores the child's name. Only a direct `DROP TABLE`, and the extension's own rename, updated it.

**Fix.** A cascading `DROP` removes the parents' ends. A writer that opens derives them again from the children, which
also repairs existing volumes.

**Cost.** After a repair, the first commit takes a checkpoint, since a replay would not repeat the repair.

**Test.** `tests/extension/test_stored_definitions.py`.
