# With the extension loaded, a lateral join ignored its outer filter

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a lookup of 0.01 s exceeded 10 s, on a local file too.

**Cause:** before any extension's `pre_optimize_function`, DuckDB clears the dependencies by which it pushes a filter into the
input of a lateral join.

**Fix:** the extension replaces the scans' callbacks after binding, and registers no such function.

**Cost:** none. The lookup takes 0.01 s again.

**Test:** `test_filter_restricts_the_input_of_a_lateral_join` in `tests/extension/test_query_plans.py`.
