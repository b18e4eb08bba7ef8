# The error of `max_staleness` took 5.2 s in a silent outage (no change)

**Found by** the promise checker of an independent tester (a model), which takes "a prompt error" to mean under 5 s.

**Symptom.** 30 s into an outage in which the store was silent, a request with `max_staleness` failed after 5.2 s.

**Cause.** No deadline starts late. The request waits [5 s for a poll that was sent after its arrival](stale-answer-after-an-outage.md), since the outage can have ended, and a silent store fails that poll only after 12 s.
`LATER_POLL_TIMEOUT` counts from the request's arrival, and is compared with the time of the daemon's last report. Reports come twice a second, and the request checks them between its polls of 0.6 s. By the code, the error takes 5 to 6 s.

**Decision.** The timeout stays. A shorter one would fail requests that a slow store could serve after its outage, which is why it was raised from 0.6 s.

**Test.** `max_staleness_waits_for_a_slow_poll_before_it_fails` in `reader/freshness.rs` covers the timeout.
