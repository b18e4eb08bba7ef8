# A lookup skipped an idle reader that had got the name

**Finder:** an independent tester (a model).

**Symptom:** with `search_path = 'tenant,shared'`, a query kept using the macro of `shared` after the idle reader `tenant` had got its own.

**Cause:** [the fix for unused volumes](lookup-starts-transaction-in-unused-volume.md) judged a reader by its newest replica, whatever its age.

**Fix:** a reader is skipped only while the search path has no second database.

**Cost:** with several databases in the search path, a throttled reader among them delays function lookups again.

**Open:** a query that reads only another volume still misses the default reader's new macro with a built-in name, and its new schema with the
name of that volume. To know them it must poll, and so wait for a throttled default reader. Skipping only a current replica would do that.
`test_query_on_another_volume_polls_the_default_reader` is the expected failure.

**Test:** `test_outdated_reader_in_the_search_path_is_not_skipped` in `tests/extension/test_other_volumes.py`.
