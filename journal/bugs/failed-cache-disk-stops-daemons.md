# No daemon could start once the cache's file system had failed

**Finder:** an independent tester (a model), on the daemon.

**Symptom:** After ext4 had become read-only, a killed daemon was not replaced, and no reader or writer could attach.

**Cause:** The start tolerated only a full disk, for the directory, the log and the cache.

**Fix:** `is_disk_fault` also accepts `EIO`, and a read-only file system on which the path exists. A read-only directory that
was never a cache is still refused as a wrong setting.

**Cost:** Such a daemon has no log and no disk cache. Its status reports the cache's error.

**Test:** `test_daemons_start_on_a_cache_disk_that_became_read_only` in `tests/e2e/test_local_faults.py`.
