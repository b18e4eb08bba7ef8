# A reader reported no encryption

**Found by** an independent tester (a model), on the extension.

**Symptom.** `duckdb_databases()` had no `encrypted`, `cipher` or `tags` on a reader.

**Cause.** It lists the proxy catalog, which has no storage.

**Fix.** The proxy copies them from its first replica. The tag `storage_version` does not follow a later upgrade, since
DuckDB reads tags without a lock.

**Cost.** None.

**Test.** `test_reader_reports_the_encryption_and_the_tags_of_the_writer` in `tests/extension/test_connection_isolation.py`.
