# `UPDATE ... RETURNING` omitted rows

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** an update of a list column returned 170,824 of its 171,428 rows.

**Cause:** DuckDB replaces such a row by a delete and an append. An append that crosses a row group's end slices its input
chunk in place, and `RETURNING` copies the chunk afterwards.

**Fix:** for such an update, the operator of `row_writes.cpp` ends each chunk where the row group ends.

**Cost:** that update's last pipeline runs on one thread; its sink already held a lock for each chunk. Not measured.

**Test:** `test_update_of_a_list_returns_every_row` in `tests/extension/test_updated_values.py`.
