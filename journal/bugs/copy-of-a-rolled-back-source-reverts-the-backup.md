# A copy of a rolled-back source reverted the backup

**Found by** an independent tester (a model), on the operator's commands.

**Symptom.** After an older manifest was put back, `verify` reported an intact volume, and a repeated `copy` exited with 0 and reverted its
target. Later restore points showed the rollback.

**Cause.** Only writers and collectors checked for one. Hundreds of daemons cannot each read every lease, but one command can.

**Fix.** `verify`, `export` and `copy` of the latest version make the writer's check. An outage fails the command.
Refused reads are ignored, and so are records that the store has not returned in 60 s, as MinIO does for a damaged object. The history's
keys are checked separately.

**Failed attempts.** Ignoring only refusals let one unreadable snapshot stop all backups. Ignoring every failure, and reads of over 10 s,
let an outage or one slow read skip the check, and the backup was reverted again.

**Limit.** One record that takes over 60 s, or is unreadable, hid a rollback that only a snapshot or lease shows, until
[a later fix](unreadable-record-hides-a-rollback.md).

**Cost.** Those commands read the leases, the named snapshots and the history once, in about three round trips. Unmeasured.
An unreadable record delays them by 60 s.

**Test.** `test_commands_refuse_to_read_a_rolled_back_manifest`, and the tests of an unreadable snapshot and of faults beside it.
