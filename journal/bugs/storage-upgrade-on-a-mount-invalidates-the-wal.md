# After a storage upgrade on a mount, no WAL matched the database

**Found by** an independent tester (a model), on the mount. A database in the default format of DuckDB 1.x was attached with a newer
`STORAGE_VERSION`. After its next checkpoint, no version with a WAL could be opened.

**Cause.** DuckDB rewrites the main header with an uninitialized identifier, and keeps writing the old one into each WAL
([reproduction](../duckdb-faults/upgrade_changes_database_identifier.py)).

**Fix.** A default mount keeps the old identifier in that write, and corrects the checksum. Refusing the write was the alternative,
and would have made the upgrade impossible.

**Cost.** A program that rewrites only the main header through a read-write descriptor cannot change those 16 bytes.

**Test.** `test_storage_upgrade_survives_a_takeover` in `tests/reports/test_mount_verification.py`.
