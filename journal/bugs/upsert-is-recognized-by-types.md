# Three upserts and merges used the wrong collation

**Finder:** an independent tester (a model), on SQL.

**Symptoms:** under `default_collation`, an upsert on an indexed struct field overwrote another key, and a triggered `MERGE` on an
integer lost the collation of its source's `DISTINCT ON`. Without the setting, a `NOCASE` source overwrote the row of another `ENUM`
key.

**Cause:** [the earlier fix](upsert-applies-default-collation.md) recognized an upsert by its key's types, took the collation from
either operand, and ran only under the setting.

**Fix:** the join and the `DISTINCT ON` must both have exactly the columns of a unique key. Each operand then always gets the collation
of the table's column. No attempt failed.

**Cost:** a triggered `MERGE` with exactly an upsert's plan, on a nested or named key, is treated as one.

**Tests:** `test_upsert_ignores_the_collation_of_its_source`, `test_upsert_on_a_nested_column_ignores_the_default_collation`,
`test_source_of_a_triggered_merge_follows_the_default_collation`. An index on `encode(name)` needed
[another fix](upsert-ignores-index-expression.md).
