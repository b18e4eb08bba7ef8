# A client that died inside its WAL's first commit blocked every writer of the mount

**Found by** a model that was fixing `export`, which shares the recovery.

**Cause.** DuckDB neither checkpoints nor removes a WAL without a whole commit. The mount took the remaining file for a skipped
checkpoint, and refused every writer.

**Fix.** After a successful recovery, the mount removes a WAL in which no commit ends. It costs one more scan of that WAL, unmeasured.

**Test.** `test_wal_with_only_an_incomplete_commit_is_recovered` in `tests/reports/test_mount_verification.py`.
