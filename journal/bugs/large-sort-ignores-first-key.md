# A large `ORDER BY` ignored its first key

**Finder:** an independent tester (a model), on the writer, a reader and a local file.

**Symptom:** `ORDER BY url, created_at` over 17 million rows returned several sorted runs, if all URLs shared 12 bytes.

**Cause:** DuckDB takes a column whose truncated bounds are equal for a constant, and splits the sort by the next key.

**Fix:** `wrong_statistics.cpp` reports the empty string as such a column's minimum. Hiding the statistics would also hide the distinct
count from the join order.

**Cost:** that sort is not split; unmeasured.

**Test:** `test_large_sort_orders_strings_with_a_common_prefix` in `tests/extension/test_wrong_statistics.py`.
