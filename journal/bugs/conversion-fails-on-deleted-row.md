# `ALTER TYPE` failed for the value of a deleted row

**Finder:** an independent tester (a model). A local file does the same.

**Cause:** DuckDB converts every stored row, deleted or not.

**Fix:** if the table has deleted rows, `deleted_values.cpp` first evaluates the expression. If it fails, but for no visible row,
the `ALTER` runs with `TRY`. Repeating a failed `ALTER` instead could lose the transaction's own rows, which DuckDB has already
moved. A volatile expression, and the implicit cast of a `USING` expression to a named type, can still fail, as
`tests/known_issues/test_statements.py` shows.

**Cost:** a second, serial read of the column of a table with deleted rows, while commits wait; unmeasured.

**Test:** `test_conversion_ignores_only_deleted_rows` in `tests/extension/test_schema_statements.py`.
