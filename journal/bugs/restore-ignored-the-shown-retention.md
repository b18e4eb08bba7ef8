# `restore` kept no undo point, although `retention` showed 168h

**Found by** an independent tester (a model), on the fixes of the commands.

**Symptom.** The manifest from before `retention 7d` was put back. `restore` then stored no restore point of the version that it replaced.

**Cause.** Collection and `retention` apply the newest copy of the settings, but a writer applied its manifest's until its first round.

**Fix.** `restore`, `import` and `copy` store and adopt the newest settings before they replace anything.

**Cost.** One listing for each of those commands.

**What remains.** Other writers adopt them in their first round. The tester once saw a short-lived writer's commit without a restore point
in that state. In 44 further runs, each commit had one.

**Test.** `test_restore_can_be_undone_after_a_rollback_of_the_settings` in `tests/e2e/test_lost_commits.py`.
