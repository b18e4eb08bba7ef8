# A slow request got a snapshot of a dormant volume

**Found by** an independent tester (a model), in 15 of the first 1,500 simulation seeds with dormancy. The test suite ran only 200 of them.
It was not shown on a daemon, whose clients open a snapshot by a further request, which wakes the volume.

**Cause.** A wait for the head recorded its use only at its start. If it outlasted the dormancy timeout, the poll that ended it also made the volume
dormant. Nothing then looked for open snapshots, so the lease was released under one. Its reads failed, and in one seed its objects were collected.

**Fix.** The wait records a use before each check of the head, and the socket records one for each snapshot that it hands out, also after a reopen.

**Test.** `wait_that_outlasts_the_dormancy_timeout_keeps_its_lease` in `tools/simulation/tests/simulation.rs`. Three of its seeds failed without the fix.
