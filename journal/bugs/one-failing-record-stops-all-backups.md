# One failing record stopped all backups

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** If each GET of one old snapshot got HTTP 500, `export`, `copy` and `verify` failed with "the store is unreachable".

**Cause.** A regression of [the check for a rollback](copy-of-a-rolled-back-source-reverts-the-backup.md), which told an outage from a damaged
record by the kind of error.

**Fix.** After any transient failure of a record, the command reads the manifest, and fails if it cannot. It then tries the record for 5 s
more, and omits it with a warning. A listing that fails still fails the command.

**Cost.** An outage that begins during those reads is reported up to 30 s later.

**Test.** `test_server_error_for_one_snapshot_does_not_prevent_an_export`, and `test_outage_after_the_listings_does_not_skip_the_check`.
