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

**A rename that commits by a checkpoint** passed, for the reason of the second attempt. The index of a foreign key keeps the name with which its table was created. The repair
now also tags each child whose index has another name, if its parent has an end that names no child. The mount refuses such a child unless it had its name before, since the
extension's valid renames keep that index name too.

**Failed attempt.** The first version took an end that names a former child, beside a new child, for a rename. A tester (a model) found that it killed the client whose
commit by checkpoint drops a child through `DROP SEQUENCE` or `DROP TYPE` with `CASCADE`, and creates another.

**Failed attempt.** Tagging each removed end would cover a new child that takes the old name. But a replay of `CREATE TABLE` adds the end twice, so the tag was never new.

**A rename to the name of a dropped child** passed in a commit by checkpoint, because a child had had that name before. The repair now tags each renamed child with its first
name, and the mount compares that too. A child keeps its first name, and a new one has no tag, so only a rename changes the pair.

**Still open.** One transaction that renames a child, creates another under its name, and commits by a checkpoint. Every end then names a child. The index name alone would
show it, but then only the previous catalog would protect a child that the extension has renamed. A checkpoint that gives such a child its first name back passes too:
its catalog equals that of a cascading drop and a creation.

**Tests.** `test_rename_of_a_child_table_to_a_dropped_one_by_a_checkpoint_is_refused`,
`test_rename_of_a_child_table_is_refused`, `test_rename_of_a_child_table_by_a_checkpoint_is_refused`, `test_checkpoints_can_replace_and_drop_child_tables`,
`test_checkpoint_can_drop_a_child_table_by_a_cascade_and_create_another` and
`test_macro_that_changes_the_keys_of_an_index_is_refused` in `tests/reports/test_mount_verification.py`.
