# The second failover took three times as long

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** A standby that lost one takeover waited 18 s for the next writer, instead of 6.

**Cause.** It counted the dead writer's silence as a gap of its successor.

**Fix.** A new writer gets a new failure detector.

**Cost.** None.

**Test.** `test_standby_has_the_usual_timeout_for_the_second_writer` in `tests/extension/test_takeover_faults.py`.
