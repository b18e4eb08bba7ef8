# A filter on `date_trunc` scanned the whole column

**Finder:** a developer (a model), reading the cost of `date-trunc-filter-has-wrong-bounds.md`. It was a regression of that fix.

**Symptom:** beside a filter such as `id % 2 = 0`, one day of a `TIMESTAMPTZ` or a `DATE` scanned all 2 million rows.

**Cause:** without its rule, DuckDB prunes by the function's monotonicity. But `date_trunc` can throw, so it reaches the scan only as the
sole remaining filter.

**Fix:** `truncation_bounds.cpp` adds a range of the column to the exact comparison. It is wider than the part by two days on each side,
which exceeds the difference of any two UTC offsets. In 638 time zones, 7,100 times and nine parts, the largest excess was 0.27 days.
The query scans 67,584 rows. No attempt failed. Declaring the function infallible was rejected untried, since a copied plan binds it again.

**Cost:** up to five more days are scanned. `IN`, `IS NOT DISTINCT FROM`, parts above a year and other calendars get no range.

**Test:** `tests/extension/test_truncation_bounds.py`.
