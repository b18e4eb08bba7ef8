# An age of 0 omitted the recent commits

**Found by** an independent tester (a model).

**Symptom.** `at=timedelta(0)` had none of five commits that an age of 1 s had, and `restore` dropped them without `--allow-earlier`.

**Cause.** `now` was parsed as that age, and meant the newest restore point.

**Fix.** Both select the manifest's commit, without consulting a clock. Without a commit window, a busy writer can replace that version before each of three leases. The selection then falls back to a restore point with the warning, or the refusal, of any other age.

**Cost.** `restore --at now` of a damaged version no longer goes back. `repair` prints the command for that.

**Test.** `age_of_zero_selects_the_newest_commit` and `test_age_is_refused_and_now_is_the_newest_commit`.
