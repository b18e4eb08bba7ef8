# An unreadable record hid a rollback

**Found by** the developer (a model) of [the backup commands' check](copy-of-a-rolled-back-source-reverts-the-backup.md), as its limit.

**Symptom.** `verify` reported an intact volume although a snapshot or a lease showed its manifest's rollback, if any other snapshot or lease
was refused or throttled. `copy` and `export` make the same check.

**Cause.** The commands ran the writer's check, which needs every record, and ignored its whole result after one failure.

**Fix.** Each lease and snapshot, each summary and the owner record is read and checked separately.

**Limit.** If the only record that shows a rollback is itself unreadable, the source alone cannot tell. A lease's or a snapshot's key has no
version, and later log objects also follow a killed writer. Refusing every unreadable record
[stopped all backups](copy-of-a-rolled-back-source-reverts-the-backup.md). A repeated `copy`
[uses its target's record](copy-from-a-diverged-source-reverts-the-backup.md) instead. `export` and a first `copy` have none.

**Second fix.** A writer that closes now stores its last version in its heartbeat, which it wrote anyway. If that shows a rollback, and any
other record is unreadable or damaged, the commands refuse. With all records readable they agree with writers and `repair`, which do not read
the heartbeat. A writer that was killed, or is of an earlier release, leaves no such version, so the limit remains for it. Its later log objects
prove nothing, since a killed writer leaves them without a rollback too. The commands make one more GET.

**Cost.** A throttled record delays a command by 65 s instead of 60 s, for each 32 such records.

**Test.** `test_verify_reports_a_rollback_beside_an_unreadable_record`, and
`test_rollback_is_refused_although_its_only_record_is_unreadable`.
`test_export_notices_a_rollback_whose_only_record_is_unreadable` is the expected failure of the limit.
