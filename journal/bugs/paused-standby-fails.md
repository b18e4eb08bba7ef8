# A paused standby failed instead of taking over

**Finder:** an independent tester (a model).

**Symptom:** the writer closed while the standby's program was stopped. When that continued, its open failed with `snapshot expired`.

**Cause:** the standby's daemon had answered that the writer was gone, and had then released its lease as dormant. The standby repeated
that question after an expiry, but not the trial open that follows it.

**Fix:** it repeats both.

**Test:** `test_standby_takes_over_after_a_pause_has_ended_its_lease` in `tests/extension/test_standby_restarts.py`.

**Second trigger,** from another independent tester (a model): the pause came during the first trial open, which precedes the wait, and was not repeated. It now is. The test is
`test_standby_takes_over_after_a_pause_in_its_first_trial_open`.
