# Sessions exhaust the daemon's descriptors

**Found by** an independent tester (a model).

**Symptom.** Four processes attached the same 24 volumes under `ulimit -Hn 256`. The daemon refused nothing, and then attaches and the open readers' queries blocked without a timeout.

**Cause.** The daemon counted only volumes. Each session of each process takes 3 to 6 descriptors, and a burst of reads one for each read.

**Fix.** A volume reserves one descriptor and a session five, from three quarters of the limit. Without them, the attach is refused. A session's further connections borrow what is free.
If nothing is, the daemon refuses the connection, and the call waits for one of its session's own. Leaving it in the backlog would deadlock, since a client keeps idle connections for its waiting calls.

**A regression of the first fix.** A second tester found that a blocked scan then took all of its session's connections, so that commits and polls waited behind it.
Concurrent reads now leave two connections to other calls, which `blocked_reads_leave_connections_for_other_calls` in `crates/pailfs-client` tests.

With those spare connections, the test at a limit of 128 then hung in the gate. The shares were fractions of the limit, and ignored the daemon's own 22 descriptors, so it could not even accept a connection to refuse it.
Leaving 48 descriptors fixed that, but admitted too few sessions at that limit. Leaving 64 made a cached read wait behind a blocked one at a limit of 256.

**The connections to the store** had no limit, so a burst of downloads took the remaining descriptors, and kept them for 15 s. They now get what the sessions and the daemon's own 30 leave, and at least 10.
Data requests use half of that, [and a share for each volume](stalled-volumes-exhaust-the-daemons-descriptors.md). A pool with too many connections is replaced, which closes the idle ones, and a session borrows no descriptor that the store uses.
So 40 descriptors are always left, and a limit of 128 admits 17 sessions. 46 were still too many.

**Limit.** After an attach has lowered the store's share, the excess connections end only with the next request. Mounts have no such limit.

**Cost.** Attaches are refused from one session for every 6.7 descriptors. Idle sessions used to fit into about 4 each. A limit of 1,024 allows at most 490 concurrent downloads.

**Test.** `test_daemon_refuses_the_sessions_that_exceed_its_descriptors` and `test_burst_of_downloads_stays_within_the_descriptors` in `tests/e2e/test_many_volumes.py`.
