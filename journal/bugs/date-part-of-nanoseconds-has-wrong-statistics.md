# A `DELETE` by `extract(year ...)` removed every row

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** on a `TIMESTAMP_NS`, `_MS` or `_S` column of 2024, `extract(year FROM time) > 2030` matched all rows.

**Cause:** `date_part` binds all three as nanoseconds, and `DatePartUnaryStatistics` reads their bounds as microseconds.

**Fix:** `wrong_expressions.cpp` removes that statistics callback from the plan. No attempt failed.

**Cost:** such a filter no longer skips row groups by that callback. A range of the column does.

**Test:** `test_date_part_selects_its_rows_at_each_precision`.
