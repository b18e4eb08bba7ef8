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

**Views of a table and a file:** the binding continues past such a function if a table can have outdated the view: the view reads a table
of its catalog, and has a `*` or `COLUMNS`, or a column with another type than that table's column of the same name. Each listing then
opens the view's files and URLs. If that fails, it keeps the last binding. Comparing the names alone would miss a dropped column.

That made each listing wait for the files of a union of a table and its archive, even without a schema change. So a `*` no longer counts
if the view has exactly the table's column names. Comparing the timestamps of the view and the table would also have exempted joins, but
a reader then missed a dropped column. A listing that includes a `SELECT *` join of a table and a file still waits for that file.

**Open:** any other view with an external source keeps its last binding, since a listing must not wait for every URL. That includes one
whose file has changed, and one that reads its table only through a macro.

**Tests:** `test_view_has_the_columns_of_the_listing_transaction`, and `test_view_of_a_table_and_a_file_has_the_current_columns`.
