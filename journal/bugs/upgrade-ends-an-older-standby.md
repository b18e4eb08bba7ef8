# `upgrade` ended an earlier release's standby

**Found by** an independent tester (a model).

**Symptom.** After `upgrade`, a standby of `217cbbd` failed instead of taking over.

**Cause.** It has the lease of a reader, and readers of format 2 can continue.

**Fix.** If a process has asked for heartbeats within a minute, the upgrade also refuses those readers. The request does not name its sender.

**Cost.** An older reader blocks the upgrade while any standby runs, and for a minute after a command has found a running writer.

**Test.** `test_upgrade_waits_for_an_older_reader_that_can_be_a_standby`.
