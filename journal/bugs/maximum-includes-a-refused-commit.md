# A stock writer's `max` includes the rows of a failed commit

**Found by** an independent tester (a model), on the mount. After a refused commit, `max(id)` on that client returned an unsaved id. Readers were right.

**Cause (inferred).** The commit had appended to a stored row group, as with a key below format v2.0.0. DuckDB reverts the rows, but not their statistics.

**Still open.** A conflict has the same effect on a local file. The client has changed its memory before its first write, and the query makes no request.
Killing a client whose refused commit has an insert would end the mount's own case. That was not built, since such a connection must stay usable.

**Test.** `test_maximum_excludes_a_failed_commit` in `tests/known_issues/test_stock_duckdb.py`.
