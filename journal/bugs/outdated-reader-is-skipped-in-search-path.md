# A lookup skipped an idle reader that had got the name

**Finder:** an independent tester (a model).

**Symptom:** with `search_path = 'tenant,shared'`, a query kept using the macro of `shared` after the idle reader `tenant` had got its own.

**Cause:** [the fix for unused volumes](lookup-starts-transaction-in-unused-volume.md) judged a reader by its newest replica, whatever its age.

**Fix:** a reader is skipped only while the search path has no second database.

**Cost:** with several databases in the search path, a throttled reader among them delays function lookups again.

**Second fix:** a query that read only another volume still missed the default reader's new macro with a built-in name, and its new schema with the name of that volume, without a limit.
Such a statement now pins the default reader as a transaction would, decides by that replica, and drops the pin. That also keeps the reader from becoming idle. The wait ends after 2 s, or a quarter of
`max_execution_time`, and no error of it reaches the statement. Later statements do not wait until the reader has caught up, nor while its store fails. The same change stops the use of the replica
that was opened last, which can be a standby or an old held version.

**Rejected:** keeping each default reader active. It needs no wait, but ignores `max_staleness`, and no connection's main database would ever become dormant.

**Cost:** such a statement waits for an idle default reader's poll and advance, and with `max_staleness=0` for a poll each time. A fault of that reader's store delays the statements of its first 2 s.
A statement that uses its default reader takes none of these steps.

**Open:** while the default reader is throttled, cut off, or needs over 2 s to catch up, the statement uses its last known names. No fix can have both properties: only that reader's store knows whether the
name exists, so the statement either waits for that store, or answers without it. `test_query_on_another_volume_polls_the_default_reader` is the expected failure.
A dormant reader has no known names, so the statement waits for it without that limit.

**Test:** `test_outdated_reader_in_the_search_path_is_not_skipped` in `tests/extension/test_other_volumes.py`, and `tests/extension/test_default_reader.py`.
