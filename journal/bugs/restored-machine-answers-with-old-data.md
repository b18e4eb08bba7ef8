# A restored virtual machine answered with old data as fresh

**Found by** an independent tester (a model).

**Symptom.** After a pause of 20 s that `CLOCK_BOOTTIME` omitted, a reader met `max_staleness=5` without a commit that was 20 s old. A mount's `latest` link, and the queries of a
replaced writer, had the same fault.

**Cause.** Each confirmation's age was measured on that clock alone.

**Fix.** `pailfs-clock` detects a forward step of the wall clock against it. The step is added to the age of each confirmation that precedes its detection: in a reader's process, in a
writer's, and in the daemon. The next successful poll ends its effect. A backward step grants nothing.

**Rejected.** Adding the steps to the clock itself would have needed no change of its users. But a collector waits on that clock so that a step of the store's clock deletes no leased data,
and a store on the same machine has the same steps. A step would also have ended timeouts early.

**Cost.** Each check of freshness reads two more clocks, without a system call. A wall clock that is set forward by 100 ms or more can cause one extra poll. In an outage, the staleness is too high by
the steps since the last confirmation until a poll succeeds, so `max_staleness` fails earlier.

**Limit.** If the wall clock also omits the pause, as it does until a time service corrects it, no clock of the machine shows the pause. Only a request to the store for each query would, which is `max_staleness=0`.
Leases still count only the monotonic clock, so a transaction that spans a long pause can fail on a deleted object.

**Test.** `tests/e2e/test_restored_processes.py`, and the tests of `pailfs-clock`. The limit has no expected failure: it needs a stopped `CLOCK_BOOTTIME`, which a test could get only by overwriting
the process's vDSO, and no change short of a poll for each query could make that test pass.
