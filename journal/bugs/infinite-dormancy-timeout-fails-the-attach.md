# `dormancy_timeout=inf` failed the attach

**Found by** an independent tester (a model). The manual names this value as the way to turn dormancy off.

**Cause.** The client passed 2^63 - 1 ms to the daemon, whose parser converts milliseconds to 64 bits of nanoseconds.

**Fix.** The client passes at most 100 years.

**Also.** In an outage, a dormant reader that had released its lease reported an expired snapshot. The error now names `dormancy_timeout` and the store's error.

**Tests.** `test_infinite_timeout_is_accepted` and `test_reader_without_a_lease_names_the_outage_and_recovers` in `tests/e2e/test_dormancy.py`.
