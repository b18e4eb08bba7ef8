# A reader could not replay an `ALTER` of a table that names its writer's alias

**Found by** an independent tester (a model), on the mount. With `CHECK (x.main.is_valid(id))`, a reader under another alias failed until the next checkpoint.

**Cause.** The replay of an `ALTER` binds the table's expressions again.

**Fix.** In a replay, `ReplayCatalog` drops a function's first qualifier if that names no schema. It keeps the name of a table or a column, because DuckDB
also looks `column.function()` up as a schema first.

**Cost.** A replay records the column names of its tables; not measured.

**Test.** `test_expression_can_name_the_alias_of_its_writer` in `tests/reports/test_mount_verification.py`.
