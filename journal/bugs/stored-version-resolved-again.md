# A new daemon resolved a name or an age again

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** After SIGKILL of its daemon, a reader of `at=3s`, or of a deleted named snapshot, failed permanently.

**Cause.** The reader repeated its first command.

**Fix.** The client sends the next daemon its manifest. That opens the record with this version, or else takes over the old lease's
protection.

**Cost.** None. A version without a record ends if its lease does.

**Test.** `test_stored_versions_are_reopened_by_version` in `tests/extension/test_daemon_restarts.py`.
