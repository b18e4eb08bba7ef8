# A commit to a `file://` volume on a slow disk never returned

**Finder:** an independent tester (a model), on a local directory.

**Symptom:** With an `fsync` of over a second, one of the first commits hung.

**Cause:** Each change removed the other changes of its key, even if it had been removed itself or its condition was false.
Hedged requests thus restarted each other without end.

**Fix:** Such a change now returns or restarts before it removes any.

**Cost:** One more check of the condition for each write; not measured.

**Test:** `test_directory_volume_commits_on_a_slow_disk` in `tests/e2e/test_local_faults.py`.
