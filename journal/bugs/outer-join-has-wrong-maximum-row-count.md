# A sum over an outer join without matches was assumed to be 0

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** `HAVING sum(amount) > 1` returned no group if statistics proved that the join's other side was empty. Grouping sets also gave
too low a bound, and the same join lost its `LIMIT`.

**Cause:** DuckDB takes the product of both sides for the maximum row count of every join. It bounds a sum by it, and removes a larger `LIMIT`.

**Fix:** in a plan with grouping sets or another join than an inner one, scans report no maximum, and `sum` derives no bounds. A copied
scan never reports one.

**Failed attempt:** doing that for every plan slowed each plain sum of integers.

**Cost:** the affected sums use 128 bits. For 10 million rows, that takes 24 ms of CPU time instead of 8, or 100 instead of 55 with groups.

**Test:** `test_sum_and_limit_see_the_rows_of_an_outer_join_without_matches`.
