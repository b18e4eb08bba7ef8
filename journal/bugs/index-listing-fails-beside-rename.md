# `duckdb_indexes()` failed beside an uncommitted rename

Found by an independent tester (a model), on the extension's writer. The second `dbt run` of models with indexes failed
with another model's missing backup table.

**Cause.** All versions of a table share one name, which a rename changes at once. The function looks each index's table
up by it.

**Fix.** During that function, the writer's catalog resolves a name to the visible table whose shared name it is.

**Cost.** The `sql` column can still show the uncommitted name.

**Test.** `test_index_listing_ignores_an_uncommitted_rename` in `tests/extension/test_shared_table_state.py`.
