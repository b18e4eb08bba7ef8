# Two runs of `gc` expired nothing

**Found by** an independent tester (a model), on collection.

**Symptom.** The manual said that, without a writer, a lease and a restore point expire after two runs. They needed three.

**Cause.** The statement. One interval on the store's clock cannot be told from a step, and a run that finds a lease not yet overdue records
nothing. Another tester confirmed that three runs work.

**Fix.** The manual says three. Since [the history has a second clock](clock-steps-expire-history.md), two runs on one machine expire a
restore point. For leases, that would take a PUT for each live lease in each run, which was not built.

**Cost.** None.

**Test.** `rare_rounds_expire_the_history_after_a_second_interval`, and `test_lease_survives_steps_of_the_clock_and_still_expires`.

**What remains.** `tests/known_issues/test_lease_expiry.py` shows the lease that two runs leave.
