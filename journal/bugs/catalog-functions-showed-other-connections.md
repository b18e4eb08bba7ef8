# Catalog functions depended on another connection's private state

**Found by** an independent tester (a model), on the extension's writer.

**Symptom.** `duckdb_tables()` counted an uncommitted index. `duckdb_constraints()` failed, also on readers, if a `CHECK` called a
temporary macro. A local file does the same.

**Cause.** The first counts the indexes of the table's storage. The second binds every constraint, and never uses the result.

**Fix.** On a writer, `index_count` comes from the catalog entries that the transaction sees. Constraints are listed unbound.

**Cost.** Each chunk of `duckdb_tables()` scans the writer's catalog; unmeasured. One more unchecked layout of DuckDB.

**Tests.** The first two of `tests/extension/test_catalog_functions.py`.
