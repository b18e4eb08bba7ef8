# An idle reader started no new daemon

**Finder:** an independent tester (a model).

**Symptom:** the daemon of an idle reader was killed. A query in a later outage blocked, although all of its blocks were cached.

**Cause:** an idle round only sent a report, and ignored the disconnection. A new daemon cannot open a volume in an outage.

**Fix:** an idle reader that finds its session disconnected wakes once, which starts the next daemon and opens the newest version.

**Dormant readers** have no thread, so one thread checks the sessions of all of them each second. It reopens their volumes one after another, and waits for the preloads.
Waking them instead would have opened a replica for each. The check costs one system call a second for each dormant reader. A failed start is not repeated before the next request.

**Tests:** `test_idle_reader_starts_the_next_daemon` and `test_dormant_reader_starts_the_next_daemon` in `tests/extension/test_long_outages.py`.
