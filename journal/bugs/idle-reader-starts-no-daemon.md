# An idle reader started no new daemon

**Finder:** an independent tester (a model).

**Symptom:** the daemon of an idle reader was killed. A query in a later outage blocked, although all of its blocks were cached.

**Cause:** an idle round only sent a report, and ignored the disconnection. A new daemon cannot open a volume in an outage.

**Fix:** an idle reader that finds its session disconnected wakes once, which starts the next daemon and opens the newest version.

**Limit:** a dormant reader has no thread that could notice the exit, so its next request still starts the daemon. Waking all dormant databases of a process at once would open a replica for each.

**Test:** `test_idle_reader_starts_the_next_daemon` in `tests/extension/test_long_outages.py`.
