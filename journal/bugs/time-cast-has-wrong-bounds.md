# A `DELETE` by the time of day removed other rows

**Finder:** an independent tester (a model), on the optimizer. A local file does the same.

**Symptom:** `time::TIME_NS < '06:00:00'` matched all 25 rows instead of 7. A cast to `TIMETZ` missed rows.

**Cause:** DuckDB casts the minimum and maximum of the column, although these casts do not keep the order.

**Fix:** `wrong_statistics.cpp` binds them, and the casts from `TIMETZ`, without statistics. No attempt failed.

**Cost:** a filter on such a cast prunes no row group.

**Test:** `test_filter_on_a_time_of_day_selects_its_rows`.
