# A session's `TimeZone` made the writer refuse an index on `epoch`

**Finder:** an independent tester (a model), on the extension's writer.

**Cause:** `index_session.cpp` compares the expression with that of a default session. ICU's bind data has the calendar, even if the
function ignores it.

**Fix:** the comparison omits the bind data of date parts. DuckDB itself refuses each part but `epoch` of a `TIMESTAMPTZ`.

**Cost:** none.

**Test:** `test_index_on_epoch_ignores_the_time_zone_of_its_session` in `tests/extension/test_schema_statements.py`.
