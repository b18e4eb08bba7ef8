# A reader mount without Python could not list its files

**Found by** an independent tester (a model), on the mount. `ls` and `cp` failed with `EPERM`, a regression of the local recovery. A failed read in that recovery gave `EPERM` too.

**Cause.** Every failure to run the recovery failed the lookup as a refusal.

**Fix.** If the extension, Python or DuckDB is absent, the version is shown as it is stored, and only its replay is refused. Any other failure is `EIO`, and is retried.

**Cost.** After Python is installed, that version stays refused until the next commit or mount.

**Test.** `test_reader_mount_without_a_recovery_shows_the_stored_files` in `tests/reports/test_mount_replays.py`.
