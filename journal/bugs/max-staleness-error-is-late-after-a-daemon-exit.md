# With `max_staleness`, the error took 10 s after a daemon's exit

**Found by** an independent tester (a model).

**Symptom.** The reader knew of an outage. Its daemon was killed, and the next request waited 10 s for its error.

**Cause.** The timeout for the next daemon's start allowed for a silent outage that nobody had detected yet.

**Fix.** It is 2 s if the last daemon has reported failing requests, and no later poll has succeeded.

**Cost.** If that outage has ended and the start takes over 2 s, the request fails, where it used to wait.

**Test.** `test_max_staleness_fails_promptly_if_the_daemon_is_killed_in_an_outage`.
