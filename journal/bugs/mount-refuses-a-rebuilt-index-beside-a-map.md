# A mount refused a rebuilt index beside a `MAP`

**Found by** an independent tester (a model), on the mount, in [that fix](stock-writer-shadows-an-indexed-field.md). Beside a `MAP` with its table's name, one
transaction could not drop an index, add a column, and create the index with it. `ADD "end"` failed beside an index with `CASE`.

**Cause.** Each word of an index's text counted as a key of the `MAP`.

**Fix.** Unquoted keywords are no names.

**Undone.** `4e83c5a` accepted the column if the index's old text lacked its name. Another tester (a model) then created an index on the field `event.id`
and added the column `id` in one transaction, and the next process's insert failed. An index under a new name had never been checked. Both orders give the
same text, so each index now counts, old or new.

**Cost, and still open.** Such a column and its index need two commits, if the table already had a column of its own name that can have that field. If that column is new too, the check does not apply, since the catalog
equals that of a valid `CREATE TABLE`. A third tester (a model) showed that the next process's insert then fails.

**Tests.** `test_index_can_be_rebuilt_beside_a_column_with_its_table_name` and `test_column_that_shadows_the_field_of_a_new_index_is_refused` in
`tests/reports/test_mount_verification.py`, and the expected failures in `tests/known_issues/test_mount_checks.py`.
