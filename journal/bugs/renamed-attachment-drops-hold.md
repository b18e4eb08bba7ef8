# A hold on a new attachment ended that of a renamed one

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** after `ALTER DATABASE db SET ALIAS TO previous` and a new `ATTACH` as `db`, the holder could not read `db`. A hold on `db`
then silently ended that on `previous`.

**Cause:** [the earlier fix](replaced-attachment-drops-hold.md) took each hold with that alias for one of a replaced attachment.

**Fix:** a hold counts as replaced only if its attachment is gone. Its alias is updated at each use. No attempt failed.

**Cost:** none known.

**Open:** a writer that replaces a held attachment ends the hold silently, since only a reader's transactions check holds, and
`pailfs_release_snapshot` refuses a writer. A check in each of the writer's transactions was not attempted.

**Tests:** `test_hold_of_a_renamed_attachment_ignores_its_former_alias`, and the expected failure
`test_hold_does_not_end_silently_when_a_writer_gets_its_alias`.
