# A mount killed a client that changed a struct of a new table

**Found by** an independent tester (a model), on the mount. The WAL created a table with 5,000 NULL structs and one value, and deleted another row.
A commit by checkpoint then updated that value, or added a field, and the client was killed.

**Cause.** The [check for lost fields](checkpoint-on-a-mount-loses-struct-fields.md) takes any change beside deleted rows for damage. It also probed
tables without a stored segment, where DuckDB's fault cannot occur.

**Fix.** A table that has no row in the old checkpoint and no persistent segment in the replay is not probed.

**Cost.** One `pragma_storage_info` for each probed struct of a new or renamed table; not measured. If an `ALTER` has rewritten every column of such a
table, it is no longer checked.

[A later rule](struct-check-of-a-checkpoint-depends-on-names.md) replaces this one, and covers tables with stored rows.

**Test.** `test_checkpoint_whose_commit_changes_a_struct_of_a_new_table_is_accepted` in `tests/reports/test_mount_replays.py`.
