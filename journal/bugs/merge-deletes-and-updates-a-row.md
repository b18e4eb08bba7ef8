# A `MERGE` both deleted and updated a row with two matches

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** `RETURNING merge_action` listed both actions for one row.

**Cause:** only the `UPDATE` actions shared the record of matched rows in `row_writes.cpp`.

**Fix:** `DELETE` actions share it too, so the first match that reaches an action decides. Removing duplicates before the
`MERGE` would also drop a match whose predecessor satisfies no condition.

**Cost:** one lock for each chunk of deleted rows; unmeasured. As in DuckDB, the statement's count is that of the matches.

**Test:** `test_merge_applies_one_action_to_a_row_with_two_matches` in `tests/extension/test_written_rows.py`.
