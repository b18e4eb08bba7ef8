# `CREATE INDEX` reported no progress

**Found by** an independent tester (a model), on the extension's writer.

**Symptom.** `query_progress()` and the progress bar did not advance.

**Cause.** The extension's scan for an index build had no progress callback.

**Fix.** It counts the rows that it returns.

**Cost.** One atomic addition for each chunk; unmeasured.

**Test.** `test_index_build_reports_its_progress` in `tests/extension/test_catalog_functions.py`.
