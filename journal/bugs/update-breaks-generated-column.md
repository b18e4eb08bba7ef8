# An `UPDATE` made a generated column unreadable

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** after `SET code = 'x'`, each query of the column `code::INT` failed.

**Cause:** DuckDB evaluates generated columns only for appended rows.

**Fix:** `generated_columns.cpp` evaluates those that use an updated column and can fail, also for `MERGE` and upserts. It
fetches their other columns. Adding those to the `UPDATE`, as DuckDB does for a `CHECK`, would turn it into a delete and an insert
if one is a key, which a foreign key then refuses.

**Fault of the first fix,** which a tester found: a fetch decodes a compressed segment again for each row, so an `UPDATE` of a million
rows took 12 s instead of 0.02 s if the other column was a string. Dense rows are now scanned, which takes 0.09 s.

**Cost:** one evaluation, and one read of each other column, for each updated row. Scattered rows are still fetched.

**Tests:** `test_update_fails_if_a_generated_column_would_be_unreadable` and `test_update_of_many_rows_checks_each_with_its_own_values`
in `tests/extension/test_written_rows.py`. The second checks the scan's results, and no test times it.
