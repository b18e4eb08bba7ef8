# Sessions exhaust the daemon's descriptors

**Found by** an independent tester (a model).

**Symptom.** Four processes attached the same 24 volumes under `ulimit -Hn 256`. The daemon refused nothing, and then attaches and the open readers' queries blocked without a timeout.

**Cause.** The daemon counted only volumes. Each session of each process takes 3 to 6 descriptors, and a burst of reads one for each read.

**Fix.** A volume reserves one descriptor and a session five, from three quarters of the limit. Without them, the attach is refused. A session's further connections borrow what is free.
If nothing is, the daemon refuses the connection, and the call waits for one of its session's own. Leaving it in the backlog would deadlock, since a client keeps idle connections for its waiting calls.

**A regression of the first fix.** A second tester found that a blocked scan then took all of its session's connections, so that commits and polls waited behind it.
Concurrent reads now leave two connections to other calls, which `blocked_reads_leave_connections_for_other_calls` in `crates/pailfs-client` tests.

With those spare connections, the test at a limit of 128 then hung in the gate. The shares were fractions of the limit, and ignored the daemon's own 22 descriptors, so it could not even accept a connection to refuse it.
48 descriptors are now always left. A limit of 128 therefore admits 15 sessions instead of 16, so the test's case at 128 is an expected failure, and a case at 256 checks the scans. Leaving 64 made a cached read wait behind a blocked one at that limit.

**Limit.** The connections to the store have no limit that follows the descriptors'. With a hard limit of 256 or less, a burst of downloads can still delay calls until its idle connections end after 15 s.

**Cost.** Attaches are refused from one session for every 6.7 descriptors. Idle sessions used to fit into about 4 each.

**Test.** `test_daemon_refuses_the_sessions_that_exceed_its_descriptors` in `tests/e2e/test_many_volumes.py`.
