# First requests and polls take all of a daemon's descriptors (partly fixed)

**Found by** two independent testers (models): one with stalled scans, the other with silent polls and commits. It is a gap of [the previous fix](stalled-volumes-exhaust-the-daemons-descriptors.md).

**Symptom.** With a limit of 512 files, 50 volumes each had one scan whose data requests got no reply. A healthy volume's scan blocked for over 30 s, with 748 failed requests.

**Cause.** The daemon had 335 local sockets and 106 connections to the store. Sessions had borrowed the descriptors before the store needed them, and each class of each volume could then send a request without a permit.
Control requests and their duplicates needed none either.

**Fix.** A volume reserves two connections to the store at its attach, for one data request and one control request, and is refused without them. Every further data request and every duplicate needs one of the shared connections.
Requests wait in one queue for each class, so a commit's upload does not wait for all of a scan's. The healthy scan takes 7 to 8 s, without a failed request.

**A connection that the daemon accepts only to refuse it** is not counted, and each blocked thread of a client opens one every 100 ms. Such a burst failed a request to the store in 1 of 20 runs of the previous fix's test.
A new connection to the store now waits up to 3 s for a descriptor.

**Cost.** A volume with one client needs 8 descriptors within five sixths of the limit, so 1,024 admit 106 instead of 128. While stalled volumes hold all shared connections, a healthy one has one data request in flight.
Its scan takes 2 s without that limit.

**Still open.** Polls overlap, so an active reader whose manifest gets no reply has 12 to 50 polls and probes in flight, and they need no permit. With 101 such volumes at a limit of 1,024, a healthy scan blocks for over 40 s.
With 101 silent writers, a healthy volume's commits take up to 7.5 s. The tester had measured 11 to over 30 s with 119.

**Failed attempts.**

- e0bb9a15 let control reads wait for a shared connection, which fixed both open cases. A third tester (a model) found [two regressions](queued-polls-delay-cached-queries.md), so that part was undone.
- Admitting 58 volumes at a limit of 512 left sessions nothing to borrow, so a cached read waited behind a blocked one of its session.

**Tests.** `test_full_daemon_serves_a_healthy_volume_while_other_scans_stall` in `tests/e2e/test_many_volumes.py`. The expected failure is `test_polls_without_replies_stay_within_the_descriptors` in `tests/known_issues/test_isolation.py`.
