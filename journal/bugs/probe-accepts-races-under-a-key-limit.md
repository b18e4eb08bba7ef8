# The probe accepted non-atomic conditions under a limit for each key

**Symptom.** A writer opened on a store whose conditional writes race, if that store also admitted only one write a second to a key.

**Cause.** The limit throttled all simultaneous racers but one, so no two overlapped. Such a store can still admit two winners: it counts
a request at its headers, and two requests that start a second apart overlap if the first one is slow.

**Fix.** The first throttled racer starts two more races, one for each condition, beside the others. Each has two racers, which send their
headers 1.05 s apart and their bodies together. They are not retried, so two successes prove the fault, and a correct store is never refused.

**Rejected, without a trial.** Delaying the bodies of the existing races: behind a gateway that counts a request after its body, the loser
then needs one more second, which would undo [the faster open](per-key-write-limit-delays-open.md).

**A second case.** A store can also check the condition at the headers, and count the request after its body. It refused one of the two
bodies, so the probe accepted it. A third race, for `If-None-Match`, now sends the first racer's body 1.05 s after the second's.
[The review of the stores](../store-review.md#the-probe) has the trials.

**Limit.** A client cannot force an overlap on a store that both checks and counts a request after its body. Two winners then need a stall of a second
inside the store. A spaced race in which a request fails proves nothing, and the store is accepted.

**Cost.** None on a store that throttles no racer; the 409 with which S3 answers overlapping writes does not count. Otherwise seven more PUTs, and a probe of at least 2.2 s.

**Tests.** `test_probe_finds_non_atomic_conditions_under_a_limit_for_each_key` in `tests/e2e/test_store_limits.py`, and
`a_limit_for_each_key_does_not_hide_a_condition_that_is_checked_early` in `crates/pailfs-store/src/probe_tests.rs`.
