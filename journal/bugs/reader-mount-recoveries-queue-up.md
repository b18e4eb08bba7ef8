# A reader mount's recoveries queued up

**Found by** an independent tester (a model), on the mount. With one commit and one new client each second, first answers lagged 17 to 20 s, and opens failed with `EIO`.
It was a regression of the local recovery.

**Cause.** Each client got a new version, and waited for the recoveries of all older ones. DuckDB also resolves `latest` several times, and its first
snapshot was released while it waited for a later one.

**Fix.** In `snapshot_links.rs`, a link waits for the running recovery, so the waiting clients get one version. `latest` keeps a recovered version for
1 s, within the freshness bound. A recovery retains the last four versions that were shown.

**Cost.** A link to any file can wait up to 30 s for a recovery. In one run of the tester's load, the largest lag was 3 s, and no open failed.
A recovery that alone takes over 15 s still delays the answer that long. Beside the fault suite's writer, with two commits a second and
50-150 ms of latency, a default reader mount refused 0 of 264 opens in 90 s, and the slowest took 0.36 s.

**A later fault.** The test failed intermittently with `EIO`, in 20 of 120 runs beside the whole suite. Each read of `status.json` counted
as a shown version, so monitoring evicted a client's version from the last four. In the suite, other tests ran `pailfs status`, which reads every
mount. A version in a control file now only ends the reuse of an older one. Wrong guesses: that load made the links show more than four
versions (the test's earlier assertion excludes it), and that the test left its snapshot unused for 10 s (an injected stall does give that
`EIO`, but 2 of 20 runs still failed without one). A log of the shown versions gave the cause. The fix adds one lock to `latest`; its cost was not measured.

**Test.** `test_clients_share_slow_recoveries_and_keep_their_snapshots` in `tests/reports/test_mount_replays.py`.
