# An upsert overwrote rows that an index on an expression exempts

**Finder:** an independent tester (a model), and a model that tested another fix. A local file does the same.

**Symptom:** with a unique index on `nullif(email, '')`, `INSERT OR IGNORE` dropped a row with an empty email, and `INSERT OR REPLACE`
overwrote all such rows.

**Cause:** DuckDB joins and deduplicates on the index's columns, not on its expression.

**Fix:** `null_keys.cpp` makes a row whose expression is NULL match no stored row and no other source row. Rows with different columns
and equal expressions still fail the constraint, as on a local file. A `MERGE` statement keeps its meaning. One inside a CTE is taken for
an upsert if it has a `DISTINCT` source and a `USING` list of exactly the index's columns, since their plans are equal.

**Cost:** an upsert evaluates such an expression two or three more times for each row; unmeasured.

**Test:** `test_row_whose_index_expression_is_null_conflicts_with_none` in `tests/extension/test_written_rows.py`.
