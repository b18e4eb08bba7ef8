# An instance closes its writers one after another (open)

**Found by** an independent tester (a model).

**Symptom.** The close of 40 writers took 53 s. In an outage, each writer waited for its whole `--sync-timeout`.

**Cause.** Inferred: DuckDB destroys an instance's databases sequentially, and each one's last checkpoint starts its own timeout.

**Fix.** No fix was attempted.

**Test.** `test_blocked_close_of_a_writer_does_not_delay_that_of_another` is the expected failure. Its first form counted the volumes with a blocked PUT of the manifest, and
passed after a delay, because an open writer also sends one.
