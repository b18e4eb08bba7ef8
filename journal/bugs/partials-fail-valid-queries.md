# Partial aggregates failed queries that DuckDB answers

**Finder:** an independent tester (a model).

**Symptom:** a repeated aggregate failed with a conversion error, on a row that a join above it excludes. `EXPLAIN (SQL)` and
`json_serialize_plan` failed for a repeated aggregate.

**Cause:** the rewrite removes that join's filter from the scan, since a partial needs all rows. It also changed plans that are only exported.

**Fix:** an aggregate below such a filter keeps DuckDB's plan if one of its expressions can fail. Only the outermost plan of a running query
is rewritten, and not for `EXPLAIN (SQL)`.

**Wrong guess:** `Expression::CanThrow` alone turned the rewrite off for nearly every such aggregate, because the conversions of DuckDB's
compressed materialization declare errors. They are now exempt. Its casts are recognized by their lack of a position in the query's text.

**Cost:** a subquery's aggregate with a cast, `date_trunc` or arithmetic that can overflow gets no partials if it is joined on a group column.

**Tests:** `test_expression_gets_no_row_that_a_join_above_the_aggregate_skips` and `test_exported_plan_has_no_partial_aggregate`.
