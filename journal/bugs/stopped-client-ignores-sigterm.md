# A stopped client ignored SIGTERM

**Found by** an independent tester (a model), on `pailfs run` in an outage. It was a regression of the fix that stops such clients.

**Cause.** A stopped process handles no signal but SIGKILL and SIGCONT.

**Fix.** A stopped client with a pending SIGTERM is killed. SIGCONT would let a client with a handler answer after a takeover.

**Cost.** Its handler does not run, and its exit code is that of SIGKILL.

**Test.** `test_sigterm_of_run_ends_its_stopped_client_in_an_outage` in `tests/reports/test_mount_supervision.py`.
