# A filter on the date of a `TIMESTAMPTZ_NS` skipped rows on every day

**Finder:** an independent tester (a model), on the optimizer. A local file does the same.

**Symptom:** in New York, `time::DATE = '2024-06-01'` and a cast to `TIMESTAMP` missed a row group from that evening.

**Cause:** DuckDB casts the constant to the column's type in UTC, but the column to the constant's type in the session's time zone.

**Fix and cost:** as in `date-cast-filter-omits-last-hour.md`. No attempt failed.

**Test:** `test_filter_on_the_local_time_of_nanoseconds_applies_the_time_zone`.
