# A filter on `date_sub` or `date_trunc` missed rows in a repeated hour

**Finder:** a developer (a model), testing the bounds of `date-trunc-filter-scans-whole-column.md`. A local file does the same.

**Symptom:** at the end of daylight saving time, a filter missed rows or failed with `INTERNAL Error: Monotonic arg annotation violated`.
That affected `date_sub` in Berlin, `date_trunc` and `date_diff` in Chatham, and `time_bucket` in St. John's.

**Cause:** DuckDB declares these functions monotonic, and derives their bounds from the minimum and maximum of the column.

**Fix:** `local_time_bounds.cpp` passes their timestamps through an identity function whose statistics are two days wider on each side.
No attempt failed. Removing the declaration was rejected untried: it ends the pruning, and a copied plan binds the function again.

**Cost:** outside UTC, such a filter scans up to two more days on each side.

**Test:** `test_filter_finds_the_latest_local_time_between_two_earlier_ones`.
