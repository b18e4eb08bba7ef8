# Queued polls delayed cached queries

**Found by** an independent tester (a model). It was a regression of e0bb9a15, and never released.

**Symptom.** A daemon had a limit of 1,024 files. With 40 readers in a silent outage, cached queries took up to 25 s. With 100 readers and a store that answers in 4 s, they took up to 34 s.

**Cause.** Polls waited for [the shared connections](first-requests-and-polls-exhaust-the-daemons-descriptors.md), long before the daemon lacked descriptors. A poll confirms the time at which it was started, so a queued one confirms an old time.
Queued polls also time out over 3 s apart, and the detection of an outage needs failures within that interval.

**Fix.** Control requests need no permit again. The slowest query takes 13 s in the first case, and under a second in the other.

**Other options,** neither built. Counting the wait in the poll's timeout would report an outage without a request. Counting polls without a wait would stop sessions from borrowing descriptors in an outage.
A real fix lets a reader have fewer polls in flight, and lets the detection count a request that is still silent.

**Cost.** Silent polls can take all descriptors again.

**Test.** `test_polls_without_replies_stay_within_the_descriptors` in `tests/known_issues/test_isolation.py` is a strict expected failure, so it detects the return of a queue. The delays have no test.
