# Stalled volumes took all of their daemon's descriptors

**Found by** an independent tester (a model). It is a gap of [the limit on the store's connections](sessions-exhaust-the-daemons-descriptors.md).

**Symptom.** With a limit of 1,024 files, 40 volumes each had one scan whose data requests got no reply. The daemon reached the limit, a healthy volume's scan blocked for over 30 s, and one attach in three failed with EMFILE.

**Cause,** by reading. Data requests used half of the store's connections, and two users competed for the other half without knowing of each other. Each volume's duplicates needed no permit, and sessions borrowed every descriptor without a connection.

**Fix.** These three changes were measured only together.

- The duplicate of a data request needs a permit, and is omitted without one.
- A session borrows no descriptor while the data requests need it: twice their number stays with the store.
- Beyond the first half, each class of each volume with requests gets an equal share of another quarter. It used to get one request.

In the tester's case, the daemon had 940 descriptors, and the healthy scan took 2.5 s without a failed request. It took 2.1 s with a limit of 8,192. Each is one run on a loaded machine.

**Cost.** None below half of the store's connections. Above it, a volume that has its share sends no duplicates, so a dead connection costs a reply timeout, and sessions get no further connections.

**Limit.** Control requests, their duplicates and each class's first request needed no permit, [until a later fix](first-requests-and-polls-exhaust-the-daemons-descriptors.md).

**Wrong guess.** The test first waited for 128 stalled requests. That took 45 s, since only 55 are admitted, and each retry doubles the timeout.

**Test.** `test_stalled_volumes_leave_descriptors_for_a_healthy_one` in `tests/e2e/test_many_volumes.py`.
