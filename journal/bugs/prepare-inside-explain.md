# A statement that was prepared inside `EXPLAIN ANALYZE` missed later rows

**Finder:** an independent tester (a model), on the extension's writer.

**Symptom:** `EXECUTE` did not count a row that was inserted after the `PREPARE`.

**Cause:** the optimizer folds filters by the current statistics. DuckDB therefore binds a prepared statement again for each
execution, but only if the `PREPARE` is the root of its plan.

**Fix:** `scan_optimizer.cpp` requests that for every `PREPARE` that scans a volume.

**Cost:** that of any other prepared statement.

**Test:** `test_statement_prepared_inside_explain_sees_later_rows` in `tests/extension/test_wrong_statistics.py`.
