# A reader mount that ended during an `ATTACH` hid the WAL

**Found by** an independent tester (a model), on the mount. With 2,000 tables, a client's `count(*)` went back to the last checkpoint, with no error, if the
mount got SIGTERM or was killed and replaced while DuckDB loaded the catalog.

**Cause.** DuckDB then opens the WAL by its path, and takes `ENOENT` for its absence. The empty mountpoint gave that, and so did the next mount.

**Fix.** An ending reader mount stays attached while a thread has opened a database but not its WALs, whose opens then fail. Each mount answers `EIO` for the
snapshots of another one. A tester (a model) found that the first version omitted writer mounts.

**Rejected.** Leaving a dead mount whenever a file is open would cover slower clients, but each ordinary SIGTERM would then need an unmount.

**Cost.** SIGTERM takes up to 5 s longer while a program has only the database open.

**Still open.** The open can still reach the empty mountpoint: after those 5 s, or between the detach of a dead mount and the next mount.

**Tests.** `test_wal_of_a_dead_reader_mount_is_not_reported_as_absent` and `test_wal_of_an_ending_reader_mount_is_not_reported_as_absent` in
`tests/reports/test_mount_clients.py`; `test_wal_of_a_detached_reader_mount_is_not_reported_as_absent` in `tests/known_issues/test_mount_clients.py`.
