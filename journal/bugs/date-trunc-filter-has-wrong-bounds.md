# A filter on `date_trunc` selected other rows

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** `date_trunc('hour', day) > constant` included an equal `DATE`. A `TIMESTAMPTZ` was misplaced in the repeated hour of
autumn.

**Cause:** DuckDB replaces the filter by bounds of the column. It casts them to the column's type, and truncates them in local time.

**Fix:** unless the argument is a `TIMESTAMP`, `wrong_expressions.cpp` adds a cast to its own type, which that rule does not match. No
attempt failed.

**Cost:** the function runs for each scanned row. One day of 10 million `TIMESTAMPTZ` rows takes 52 to 125 ms instead of 3 ms, on a
loaded machine. `date-trunc-filter-scans-whole-column.md` restores the pruning.

**Test:** `test_filter_on_a_truncated_time_selects_its_rows`.
