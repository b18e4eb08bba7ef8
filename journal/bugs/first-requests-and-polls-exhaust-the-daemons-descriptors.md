# First requests and polls took all of a daemon's descriptors

**Found by** two independent testers (models): one with stalled scans, the other with silent polls and commits. It is a gap of [the previous fix](stalled-volumes-exhaust-the-daemons-descriptors.md).

**Symptom.** With a limit of 512 files, 50 volumes each had one scan whose data requests got no reply. A healthy volume's scan blocked for over 30 s, with 748 failed requests.

**Cause.** The daemon had 335 local sockets and 106 connections to the store. Sessions had borrowed the descriptors before the store needed them, and each class of each volume could then send a request without a permit.
Control requests needed none either. Polls overlap, so a volume whose manifest gets no reply has over ten of them and of their probes in flight.

**Fix.** A volume reserves two connections to the store at its attach, for one data request and one control request, and is refused without them. Every further request or duplicate needs one of the shared connections.
Only a control write never waits, and it counts too. Requests wait in one queue for each class, so a commit's upload does not wait for all of a scan's.

| Limit of 512, one run each on a loaded machine | Before | After |
|---|---|---|
| 50 volumes' data stalls | Blocked | 7 s |
| Their manifests stall too | Blocked | 13 s |
| The same with 58, as many as fit | Not run | 13 s |

**Cost.** A volume with one client needs 8 descriptors within five sixths of the limit, so 1,024 admit 106 instead of 128. While stalled volumes hold all shared connections, a healthy one has one request of each kind in flight:
its scan takes 2 s without that limit. A poll can then wait for its own volume's earlier one, until that times out.

**A connection that the daemon accepts only to refuse it** is not counted, and each blocked thread of a client opens one every 100 ms. Such a burst failed a request to the store in 1 of 20 runs of the previous fix's test.
A new connection to the store now waits up to 3 s for a descriptor.

**Wrong guesses.** The first attempt gave permits only to the duplicates of control requests. Polls have no duplicates, and the daemon still reached its limit.
The second admitted 58 volumes, which left sessions nothing to borrow, so a cached read waited behind a blocked one of its session. The table is from that build.

**Test.** `test_full_daemon_serves_a_healthy_volume_while_all_others_stall` in `tests/e2e/test_many_volumes.py`.
