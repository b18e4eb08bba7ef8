# A mount's check of loaded structs missed losses, and refused valid commits

**Found by** independent testers (models), on the mount, in [that check](struct-fields-are-missing-on-a-mount.md).

| How it showed | Cause | Fix |
|---|---|---|
| A `TUPLE`, a `UNION`, and a struct with a quote in a field's name lost their fields | The check matched the value's text | It walks the type |
| A load of which fewer than 122,880 rows remained lost them | Its WAL is that of a plain batch | The mount has seen the load's blocks. After any, it checks a batch too, for an empty struct behind 2,048 NULLs |
| `COPY FROM DATABASE` was refused for an empty struct in a small table | One table's row groups made every table suspect | They are recorded for each table |

**Rejected.** Checking every batch costs a replay for each commit. Refusing any empty struct after a written block fails valid commits beside another load.

**Cost.** A replay for a batch of more than 2,048 rows with a struct, if a block was written since the last such batch; not measured.

**Still open.** A transaction that deletes most of those NULLs, or whose load is too small to fill a block, leaves neither sign, and another connection's batch clears the second.

**Tests.** `test_struct_behind_a_partly_deleted_load_is_refused` and `test_struct_with_null_fields_is_accepted_beside_a_bulk_load` in
`tests/reports/test_mount_replays.py`.
