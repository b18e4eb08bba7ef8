# A listing of columns advanced a sequence

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** `duckdb_columns()` drew a value for each view on `range(nextval('ids'))`.

**Cause:** [it binds each listed view](view-columns-differ-between-processes.md), and DuckDB evaluates a table function's arguments then.

**Fix:** that binding also ends at the lookup of a sequence. No attempt failed.

**Cost:** each view that uses a sequence is listed with the columns of its last binding, as in stock DuckDB.

**Test:** `test_listing_advances_no_sequence`.
