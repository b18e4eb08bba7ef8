# Steps of the store's clock deleted data in use

**Found by** an independent tester (a model), on collection.

**Symptom.** Two forward steps of 41 minutes, each followed by `gc`, expired the lease of a healthy reader. One step ended the
protection of a reader without a lease, if the minimum age was at most 60 s.

**Cause.** A lease and its marker were aged on the same clock. A short minimum age used the plain age.

**Fix.** A marker records the renewal that it belongs to and its collector's own clocks: the monotonic one, which counts on the same
boot, and the wall clock, which counts otherwise. A lease expires only when its lifetime has passed on that clock too. Every minimum
age uses the confirmed age. The simulation no longer exempts readers without a lease after a step.

**Limit.** The retention and the minimum age still [tolerated only one step](clock-steps-expire-history.md).

**Cost.** Without a running writer, a short minimum age needs one more run of `gc`. A collector whose wall clock is behind that of the
marker's machine expires a lease later by the difference. The model's time bound fell from 7 ticks to 4: with repeated steps and the
larger marker, 7 had passed 4 GB when it was stopped.

**Test.** `test_lease_survives_steps_of_the_clock_and_still_expires`, and
`test_minimum_age_protects_without_history_even_after_it_is_lowered`.
