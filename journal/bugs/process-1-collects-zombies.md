# A client that was process 1 collected zombies

**Trigger.** Process 1 of a container, or a subreaper, opens and closes readers until it reaches `pids.max`.

**Cause.** `pailfs serve` orphans its background process, so the kernel makes it a child of that client, and nothing waited for it.

**Fix.** The command prints the process id. If that is a child of the client, a thread waits for exactly that id. No signal handler changes.

**Rejected without measurements.** A daemon that is always a direct child would appear in every host's `wait` and list of children.

**Cost.** One `waitpid` for each attach, and in such a client one thread for each daemon.

**What remains.** A process 1 that is not the client must reap orphans itself.

**Test.** `test_process_that_adopts_orphans_reaps_only_its_daemons` in `tests/e2e/test_process_lifecycle.py`.
