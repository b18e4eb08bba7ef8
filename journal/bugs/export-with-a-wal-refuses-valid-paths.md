# An export with a WAL refused valid paths

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** `export` of a version with a WAL failed for a path with 84 CJK characters, one that is not UTF-8, and one inside a `file://` volume.

**Cause.** The WAL is applied in a temporary volume below the destination, so the path had to be valid for a volume's URL and for DuckDB.

**Fix.** Where it is not, the work directory is named through a file descriptor, as `/proc/PID/fd/N`. Other paths stay as they are, since
`PAILFS_PYTHON` can be a wrapper that sees another `/proc`.

**Cost.** None.

**Test.** `test_wal_is_applied_in_a_directory_that_no_volume_can_have`.
