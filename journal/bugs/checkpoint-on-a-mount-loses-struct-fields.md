# A stock writer's checkpoint lost the fields of a committed struct

**Found by** an independent tester (a model), on the mount. After an `ALTER`, or with a key below format v2.0.0, one connection inserted
`{'amount': 4}` behind checkpointed NULLs. Readers had that until a checkpoint merged row groups, and then `{'amount': NULL}`.

**Cause.** DuckDB appends to a checkpointed row group, whose scan skips the fields behind constant NULLs and then reads them at the wrong offset
([reproduction](../duckdb-faults/scan_loses_fields_of_appended_struct.py)). The WAL is right, and the merge stores that scan.

**Fix.** The first value behind 2,048 NULLs always becomes empty, or that of a deleted row. If the WAL has a nested insert, and an `ALTER` or an old format,
the recovery finds such values behind the old checkpoint's last row. It then finds their rows in the new checkpoint, by a hash of the plain columns or by
the row id. If one is damaged, the checkpoint is refused and the client is killed. The next open recovers the WAL.

**Failed attempt.** The first version looked for NULLs at the end of the old checkpoint, whatever the WAL had. A tester (a model) showed that it missed NULLs
that were loaded since, deleted rows, an updated row and two renames, and that it killed a client whose large commit emptied a struct on purpose.

**Rejected.** Refusing the insert would also protect the client's own reads. But it needs a replay for each commit to such a table, and with a key in an old
format a retry could never succeed.

**Cost.** Two or three more opens at such a checkpoint, and a scan of the structs of a new or renamed table; not measured. A checkpoint can have one more commit,
which no byte shows. If that empties the first value on purpose, or changes it beside deleted rows, the client is still killed, and a retry succeeds.

**Still open.** The client reads the wrong value until then, and can store it elsewhere. A struct whose own commit is that checkpoint is in no WAL. A tester (a model)
also showed four losses that the check misses: after `DROP INDEX` in an old format, after any failed commit of DuckDB 2.0.0, in a table that takes the name
of a longer one, and if the checkpoint's commit renames another column.
[A later change](struct-check-of-a-checkpoint-depends-on-names.md) detects them.

**Test.** `test_checkpoint_that_loses_struct_fields_is_refused` in `tests/reports/test_mount_replays.py`.
