# `pailfs status` waited for each paused mount in turn

Without a target, the command asked one mount or daemon after the other. That took 10 s for each paused mount, and 5 s for each paused daemon.
Tests found their own daemons through that listing, so the pauses of other tests delayed them.

**Fix.** The command asks all mounts and daemons concurrently. `tests/e2e/daemons.py` finds a test's daemons by their cache directory, and asks only those.

**Test.** `test_listing_waits_for_paused_mounts_and_daemons_concurrently` in `tests/e2e/test_daemon_status.py`.
