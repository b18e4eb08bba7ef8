# The undo of a restore failed, or gave an older version

**Found by** an independent tester (a model), on recovery.

**Symptom.** The printed undo command failed if the newest restore point was damaged. It restored an older version if a fenced writer's
restore point landed in the same second.

**Cause.** `restore` trusted the listing of an existing restore point. The points of one second are numbered by their position, which
the late one shifted.

**Fix.** `restore` always stores a new point. The printed time ends in 999 microseconds, and selects the newest point with that
timestamp. `restore` already waited until later points get a later one. Times that were printed earlier select what they did.

**Cost.** One more restore point for each restore.

**Test.** The two tests of the undo in `tests/e2e/test_lost_commits.py`.
