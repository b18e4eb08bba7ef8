# Grouping sets over a limited subquery lost their `LIMIT`

**Finder:** a developer (a model), testing the fix of `outer-join-has-wrong-maximum-row-count.md`. A local file does the same.

**Symptom:** `LIMIT 10` returned 13 rows of a `CUBE`.

**Cause:** DuckDB takes the maximum row count of the input for that of the groups, and removes a larger `LIMIT`. The earlier fix hid only
the maximum of a table, and not that of a subquery or a table function.

**Fix:** a `LIMIT` above such an operator has `OFFSET 0` while the optimizers run, and DuckDB removes none with an offset. No attempt failed.

**Cost:** a redundant `LIMIT` stays in the plan; unmeasured. With the optimizer disabled, the offset stays too, and DuckDB can log a warning
about it.

**Test:** `test_limit_applies_to_more_rows_than_its_sources_have`.
