# A reader mount handed out a snapshot with less than its lease left

**Found by** an independent tester (a model), in a recorded history. With `--lease-duration=12s`, a file that was opened just after a slow recovery gave `EIO`
after 9.4 s. The default duration was not affected, and no answer was wrong.

**Cause.** `latest` [kept a recovered version](reader-mount-recoveries-queue-up.md) that was up to 10 s stale, but such a lease has a slack of 2 s.

**Fix.** That staleness must also be below the lease's slack, as in the extension. No attempt failed.

**Cost.** With a lease below 60 s, clients share fewer slow recoveries. With 24 s and recoveries of 5 s, a tester's `duckdb.connect` took 15 s instead of 5 s.

**Test.** `test_latest_reuses_no_recovered_version_with_less_than_its_lease` in `tests/reports/test_mount_replays.py`.
