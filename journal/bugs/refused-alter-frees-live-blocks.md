# DuckDB 1.4 reused live blocks after the mount had refused its `ALTER`

**Found by** an independent tester (a model), on the mount. DuckDB 1.4.5 continued after a refused `ALTER TYPE`, and that table's column
later had another table's values.

**Cause.** The mount fails the WAL's last write. By then that release has marked the old column's blocks as free, and does not undo that.

**Fix.** After a refused catalog change, the mount kills the client unless it is known to be newer: the database's format is v1.5.0 or
later, or the client has reused a prefetched header, as only 2.0 does. Failing an earlier write is not possible, since a small commit is one write.

**Cost.** DuckDB 1.5 is also killed in its default format, and so is 2.0 after `ATTACH ... (TYPE duckdb)` of such a file.

**Test.** `test_refusal_kills_a_client_that_may_be_duckdb_1_4` in `tests/reports/test_mount_verification.py`.
