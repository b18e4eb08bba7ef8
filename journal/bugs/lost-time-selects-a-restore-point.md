# After a lost manifest, a time selected a restore point

**Finder:** an independent tester (a model), whose checker compared each answer with the recorded commits.

**Symptom:** after a lost manifest had been replaced, a reader with `at=TIME`, inside the commit window, lacked commits from before that time. Only the daemon's log had a warning.

**Cause:** the replacement starts a new journal. A time that the journal lacks counted as one beyond the commit window, where a restore point is the documented result.
The same happened while the manifest was lost or rolled back, and if the oldest segment was missing. After a rollback to the point's own version, there was not even a warning.

**Fix:** in those cases, a time within the window's duration is refused. The error names the restore point's own time, which selects it. `now` is unchanged.

**Rejected:** reading the old segments. The last commits were only in the lost manifest, and the replacement protects no object of the others. Refusing every such time within the window, whatever the cause, would also refuse for an hour
after an upgrade or a longer window, where the manual promises a restore point.

**Cost:** the refusal also applies if the restore point happens to have every commit. It reads the store's clock, by a temporary lease.

**Test:** `test_time_of_a_lost_commit_selects_no_earlier_restore_point` in `tests/e2e/test_commit_journal.py`.
