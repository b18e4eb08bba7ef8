# A stock writer's new column broke an index on a struct's field

**Found by** an independent tester (a model), [on the clients](added-column-changes-index-keys.md). A mount accepted the same `ADD COLUMN`, and each insert
of the next process failed.

**Cause.** DuckDB resolves `event.id` again at each open, and prefers a column of the table `event` to a field of its struct `event`.

**Fix.** An old index cannot use a new column. The verification refuses one whose name is in an old index, and in the struct that has its table's name.

**Failed attempt.** It first searched for `event.id`, but DuckDB omits that qualifier from the index's text. A tester (a model) then showed that the text
keeps it in `event.origin.id`, and that a `MAP`'s type lacks its keys. Both are now refused.

**Cost.** That `ALTER` fails. Each verification lists the indexes once more; not measured.

**Tests.** `test_column_that_shadows_a_nested_field_or_a_map_key_is_refused` and
`test_column_that_shadows_an_indexed_field_is_refused` in `tests/reports/test_mount_verification.py`.
