# A subquery in the condition of an outer join missed the workarounds for the optimizer

**Finder:** a developer (a model), reading DuckDB's planner.

**Symptom:** `LEFT JOIN ... ON a + b IN (SELECT ... WHERE extract(year FROM time) = 2024)` matched no row of a `TIMESTAMP_NS`.

**Cause:** DuckDB plans that subquery after it has called the extensions, so it is still part of an expression. The workarounds visited
only the children of each operator.

**Fix:** they share `ListSubplans`, which includes such subqueries. No attempt failed.

**Cost:** each pass visits the expressions of the plan once more; unmeasured.

**Test:** `test_subquery_in_a_join_condition_has_the_same_corrections`.
