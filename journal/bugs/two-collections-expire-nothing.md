# Two runs of `gc` expired nothing

**Found by** an independent tester (a model), on collection.

**Symptom.** The manual said that, without a writer, a lease and a restore point expire after two runs. They needed three.

**Cause.** The statement. One interval on the store's clock cannot be told from a step, and a run that finds a lease not yet overdue records
nothing. Another tester confirmed that three runs work.

**First fix.** The manual said three. Since [the history has a second clock](clock-steps-expire-history.md), two runs on one machine expire a
restore point.

**Fix.** `gc` now also stores the marker of a lease that is not overdue yet. It counts only on the monotonic clock that it records, so it is
as safe as a running writer's own observation. The lease must still be overdue on the store's clock.

**Rejected.** Trusting an early marker on another machine's wall clock: one wrong clock and one step of the store's would expire a live lease.
Runs on different machines, or across a reboot, therefore still need a third.

**Cost.** One GET and at most one PUT for each live lease in each run of `gc`. A writer's rounds send no further request. The marker of a
released lease is swept after an hour.

**Test.** `test_second_run_of_gc_expires_a_lease`, `rare_rounds_expire_the_history_after_a_second_interval`, and `tools/model/src/expiry.rs`.
The simulated machines have no boot id, so they store no early marker.
