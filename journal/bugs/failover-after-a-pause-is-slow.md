# A failover soon after a pause of the writer was slow

**Found by** an independent tester (a model), on a standby.

**Symptom.** The writer was paused for 4.5 s, ran for 2 s, and was killed. The takeover took 11.4 s, where the manual said 6 s.

**Cause.** The standby's timeout is three times the writer's longest recent gap, up to 30 s. That protects a writer that alone is throttled, or
whose link is full. A standby could not tell a pause from such a delay.

**Fix.** The writer can: a timer of 250 ms measures the pauses of its process, and each heartbeat has their total in a new field. A standby deducts
each new pause from the gap that contained it. An earlier release's writer reports none, and keeps the longer timeout.

**A regression,** found by an independent tester (a model): the first fix deducted a pause from the longest of all recent gaps. That erased the timeout which
a delay of the store had raised, and the next delay fenced a live writer. `a_pause_does_not_shorten_an_earlier_gap` in `failure_detector.rs` covers it.

**What remains.** A gap that the store or the link has caused still raises the timeout, since a fixed 6 s would fence a live writer whose next
gap is a little longer. `test_late_heartbeats_do_not_lengthen_the_timeout` in `tests/known_issues/test_failover.py` shows that.

**Cost.** A writer that has been paused before is now replaced in a pause of over 6 s, like any other.

**Test.** `test_pause_of_the_writer_does_not_lengthen_the_timeout` in `tests/extension/test_takeover_faults.py`.
