# An ADBC ingestion replaced the table in the schema of an earlier one

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** after `adbc_ingest(db_schema_name="archive")`, that cursor's ingestion without a schema replaced `archive.items`.

**Cause:** Python sets the schema and the catalog only if it gets them, and DuckDB's statement keeps both.

**Fix:** after a query, an ingestion must get both again. So must one that sets its table after an ingestion that got them as arguments.
`adbc_ingest` sets its arguments after the table, whereas a cursor's `adbc_stmt_kwargs` precede it. `StatementSetOption` calls no function
of DuckDB, so the order comes from its redirected calls of `strdup`.

**Failed attempt:** clearing them silently [replaced another table](adbc-query-clears-cursor-schema.md).

**Cost:** a client that sets the schema once must set it again after a query on that statement. If it sets the schema after the table,
it must also set it again with each further table.

**A rejected ingestion:** the schema of an `adbc_ingest` that raises before it binds its data precedes the next table. It is recognized by
the table before it, whose call of `strdup` has the same return address. A cursor that is created with a schema directly after such an
error, on the same thread, is refused too.

**Tests:** `test_ingestion_after_a_query_needs_its_schema_and_catalog_again`,
`test_ingestion_does_not_inherit_the_target_of_the_preceding_one`, and `test_schema_that_is_set_once_applies_to_each_ingestion`.
