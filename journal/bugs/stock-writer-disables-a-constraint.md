# A renamed child or a new macro disabled a constraint on a mount

**Found by** independent testers (models), on the mount. A parent was deleted under its renamed child, and a unique index admitted a duplicate.

**Cause.** DuckDB's: a parent [keeps its child's old name](../duckdb-faults/rename_detaches_foreign_key.py), and an index
[resolves its functions again](../duckdb-faults/later_macro_changes_index_keys.py) at each open. Both were taken for faults that only the rows show.

**Fix.** The catalog shows them, and the extension has both checks. Its repair of foreign keys now tags the database with each child that a parent has missed,
and the mount refuses a commit that adds one. For each new macro or type, the verification sets a comment through the extension, and takes over its refusal.

**Failed attempts.** Refusing only the table that takes the old name missed it after a checkpoint, whose load adds the missing end of the key while the client
still lacks it. Refusing a checkpoint with an end that names no child killed the client after `DROP SEQUENCE ... CASCADE`, which leaves the same end.

**Cost.** A table with a foreign key cannot be renamed, unless its transaction also drops it. In stock DuckDB, that rename makes each `DELETE` from the parent fail.
With an index on an expression, each verification lists the functions; not measured.

**A rename that commits by a checkpoint** passed, for the reason of the second attempt. The repair now also tags each name of an end that no child has. The mount refuses a
checkpoint that has a new such name, if that was a child before and its parent has a new one. A cascading drop adds no child.

**Failed attempt.** Tagging each removed end would cover a new child that takes the old name. But a replay of `CREATE TABLE` adds the end twice, so the tag was never new.

**Still open.** One transaction that renames a child, creates another under its name, and commits by a checkpoint. One that drops a child by a cascade and creates another in
such a commit gets its client killed.

**Tests.** `test_rename_of_a_child_table_is_refused`, `test_rename_of_a_child_table_by_a_checkpoint_is_refused`, `test_checkpoints_can_replace_and_drop_child_tables` and
`test_macro_that_changes_the_keys_of_an_index_is_refused` in `tests/reports/test_mount_verification.py`.
