# `wait_for_change` on an idle reader exceeded its timeout (partly open)

**Found by** an independent tester (a model).

**Symptom.** In an outage, each wait with a short timeout took 5 s.

**Cause.** An idle reader has missed commits, which even a timeout of 0 must report, so the wait first allows 5 s for a poll. Only 12 s of failures ended that earlier.

**Fix.** A failed poll of an unreachable store ends it.

**Open.** A silent store cannot be told from a slow one within 5 s. Returning `None` sooner would hide commits of any age from a caller with a slow store.

**Tests.** `test_failed_poll_ends_the_wait_for_change_of_an_idle_reader`. The expected failure is `test_wait_for_change_of_an_idle_reader_meets_its_timeout_in_a_silent_outage`.
