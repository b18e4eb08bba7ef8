# A semi join in a recursive CTE invalidated the instance

**Finder:** an independent tester (a model), on the optimizer. A local file does the same.

**Symptom:** a `SELECT` with a `SEMI` or `ANTI` join on one inequality raised an internal error, which ended the writer or the reader.

**Cause:** the merge join drops its iterator between two iterations, and these join types do not create it again.

**Fix:** `recursive_joins.cpp` adds a condition that is always true, so DuckDB chooses a nested loop. No attempt failed.

**Cost:** such a join can compare every pair of rows; unmeasured.

**Test:** `test_recursive_cte_repeats_a_join_on_an_inequality`.
