# Two uses of a self-join returned the columns of the other alias

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** a query that read a view of employees and managers twice returned an employee's salary as the manager's.

**Cause:** `common_subplan` gives equal scans one canonical table index, also inside one subplan, and maps the merged columns by it.

**Fix:** that needs four scans of one source, so `wrong_expressions.cpp` makes those ineligible. So is each scan that an optimizer has
copied. Adding the optimizer to `disabled_optimizers` would change a user's setting. No attempt failed.

**Cost:** such queries compute a repeated subquery each time; unmeasured. `WITH ... AS MATERIALIZED` computes it once.

**Test:** `test_two_uses_of_a_self_join_keep_their_columns`.
