# An ADBC ingestion replaced the table in the schema of an earlier one

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** after `adbc_ingest(db_schema_name="archive")`, that cursor's ingestion without a schema replaced `archive.items`.

**Cause:** Python sets the schema and the catalog only if it gets them, and DuckDB's statement keeps both.

**Fix:** after a query, an ingestion must get both again.

**Failed attempt:** clearing them silently [replaced another table](adbc-query-clears-cursor-schema.md).

**Cost:** a client that sets the schema once must set it again after a query on that statement.

**Open:** without a query in between, the driver gets exactly the calls of a client that sets the schema once on purpose. Clearing it
would replace that client's table in the default schema. Use a new cursor for each ingestion.

**Tests:** `test_ingestion_after_a_query_needs_its_schema_and_catalog_again`, and the expected failure
`test_adbc_ingestion_ignores_the_schema_of_the_preceding_one`.
