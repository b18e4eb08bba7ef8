# A new column shadowed an indexed field of a `VARIANT`, or one with a method call

**Found by** an independent tester (a model), on the mount, in [that fix](stock-writer-shadows-an-indexed-field.md). After `ALTER TABLE event ADD id`, the next
process's insert failed with an internal error, or was killed, if an index had `event.id::INT` or `event.id.abs()`.

**Cause.** The check skipped each type without parentheses, and took all of `event.id.abs` for a function's name.

**Fix.** A `VARIANT` can have any field, like a `MAP`. The part after the table's name counts in each name of three or more parts, even before a call. A text
of two parts is that of the unambiguous `event.event.id`, which is no longer refused.

**Cost.** That `ALTER` fails.

**Tests.** `test_added_column_keeps_an_index_on_a_field` and `test_column_with_the_name_of_an_unambiguous_field_is_accepted` in
`tests/reports/test_mount_verification.py`.
