# A filter on the date of a `TIMESTAMPTZ` omitted the last of 25 hours

**Finder:** an independent tester (a model), on the optimizer. A local file does the same.

**Symptom:** in Berlin, `time::DATE = '2024-10-27'` skipped each row group that began after 23:00.

**Cause:** DuckDB prunes by a bound that is 24 hours after midnight.

**Fix:** outside UTC, `truncation_bounds.cpp` hides the argument of each such cast from that rule, and adds the bounds that it uses for
`date_trunc`. The scan adds them again to the filters that it receives, since a view can separate the cast from its comparison.

**Failed attempt:** the first version hid only the argument of a compared cast. A tester (a model) showed that a Parquet scan behind a
subquery, a `HAVING` or a join still lost that hour.

**Cost:** such a filter scans five days instead of two. Behind a subquery, a Parquet scan gets no bounds.

**Tests:** `test_filter_on_a_date_includes_the_last_of_25_hours` and `test_load_of_one_date_from_parquet_includes_the_last_of_25_hours`.
