# An imported index on a temporary macro prevented all commits

**Finder:** an independent tester (a model), on the extension's writer.

**Cause:** an `ALTER` in the imported WAL made each commit need a checkpoint, which an unbound index with replayed rows prevents.

**Fix:** such commits go to the WAL, if a replay of the `ALTER` cannot give other values. It can only fail, in a process that could
not open the volume before either. Discarding the index's buffered rows would allow the checkpoint, and leave stock DuckDB an
incomplete index.

**Cost:** the WAL grows, and schema changes are refused, until the index is dropped, as without the `ALTER`.

**Test:** `test_index_on_a_temporary_macro_allows_commits_to_other_tables` in `tests/extension/test_foreign_indexes.py`.
