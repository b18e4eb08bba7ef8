# `max(x, n)` and `list_distinct` misjudged intervals

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** `max(transit, 2)` put 1 day above 30 hours, and `list_distinct` kept both 1 day and 24 hours. `min`, `list_unique`,
`list_intersect` and `greatest` of nested intervals had the same fault.

**Cause:** they compare sort keys, which DuckDB does not normalize for intervals.

**Fix:** `interval_functions.cpp` replaces the aggregates by `arg_max` and `arg_min`. Before a function on sets, an internal function
replaces each element by the first equal one, as it does before `list_histogram`, `list_mode` and `list_entropy`. Another one replaces
`list_intersect`. Each call is changed in place, so that the rewrite also reaches the body of a lambda.

**Failed attempt:** the keys of `list_histogram` are no distinct elements, since it has the fault too.

**Cost:** `list_distinct` of 300,000 lists of three intervals takes 1.1 s of CPU time instead of 0.17 s.

**Open:** `list_aggregate(list, 'max', n)` keeps its aggregate in bind data whose class is private. Constraints and indexes keep DuckDB's
functions, since stock DuckDB evaluates them too. So does `max` of a volatile argument, which `arg_max` would evaluate twice. A later tester (a model)
listed `approx_top_k`, histograms with bins, quantiles and windowed modes of nested intervals, and intervals in a `VARIANT`; no fix was attempted.

**Test:** `tests/extension/test_interval_functions.py`, and the expected failures on intervals in `test_stored_values.py`.
