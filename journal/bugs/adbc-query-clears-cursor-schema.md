# A query made an ADBC cursor ingest into the default schema

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a cursor had `adbc.ingest.target_db_schema` set to `staging`. After an ingestion and a query, its next `replace` destroyed
the table of that name in `main`. This was a regression of [an earlier fix](adbc-ingestion-keeps-schema.md).

**Cause:** that fix cleared the schema and the catalog at a query. A statement does not show whether its client has set them for one
ingestion or for all, so either choice can replace the wrong table.

**Fix:** a query marks both names as outdated. An ingestion with an outdated name fails with the remedy, unless that name is `main` or
the connection's catalog.

**Failed attempt:** the first version also cleared the schema of `USE`. A tester (a model) showed that the driver then writes to `main`.

**Cost:** an ingestion that omits the schema on purpose, after one with another schema and a query, now fails too.

**Tests:** `test_query_does_not_redirect_the_ingestions_of_a_cursor_with_a_schema`,
`test_ingestion_after_a_query_needs_its_schema_and_catalog_again`, which replaces the test of the silent clearing, and
`test_ingestion_after_a_query_can_omit_the_default_schema_and_catalog` for the accepted case.
