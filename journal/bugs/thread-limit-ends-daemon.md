# A passing thread limit ended the writer

**Finder:** an independent tester (a model), on the daemon.

**Symptom:** A commit after 10 idle seconds, at the user's thread limit, ended the daemon with a panic.

**Cause:** Tokio ends idle blocking threads, and panics if a pool has none and cannot start one.

**Fix:** Each blocking pool starts one thread at once, and keeps its threads.

**Cost:** A daemon keeps up to 20 idle cache threads, and those that a `file://` volume has needed.

**Test:** `test_idle_writer_commits_at_the_thread_limit` in `tests/e2e/test_local_faults.py`.
