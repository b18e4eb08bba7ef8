# `duckdb_columns()` lists other columns of a view on a reader than on the writer

**Finder:** an independent tester (a model).

**Symptom:** after `ALTER TABLE ADD COLUMN`, a `SELECT *` view has the new column in `duckdb_columns()` and
`information_schema.columns` only in a process that has since queried it. Queries and `DESCRIBE` are right everywhere.

**Cause:** DuckDB lists the columns of a view's last binding in the same process, or else the stored ones.

**Not chosen:**

- Binding every view for each listing would open the files and URLs of all views. A cache by catalog version would not help a tool such
  as dbt, which lists columns after each schema change.
- Binding the affected views in the `ALTER` needs their dependencies, which DuckDB does not record by default.
- Never storing a binding would make all processes agree on the outdated columns.

**Fix:** `duckdb_columns()`, and `duckdb_views()` for its `column_count`, bind each listed view of a volume, and list a private copy. A
lookup callback ends the binding at a table function that could open a file.

**Cost:** listing 500 simple views takes 17 to 34 ms instead of 4 to 8 ms, on a loaded machine.

**Open:** a view that reaches such a function keeps its last binding, since a listing must not wait for every URL.

**Failed attempt:** the binding continued past such a function if the view also read a table and had a `*` (90fa004, e4cea6b). The columns
were right, but `information_schema.columns` then blocked on a slow file, without any schema change. Comparing the timestamps of the view
and the table avoided that, but a reader then missed a dropped column. Both commits were reverted.

**Test:** `test_view_has_the_columns_of_the_listing_transaction`, and the expected failure
`test_catalog_lists_a_new_column_of_a_view_that_also_reads_a_file`.
