# A struct that followed a bulk load lost its fields

**Found by** an independent tester (a model), on the mount. Every replay had `{'amount': NULL}` for `{'amount': 4}`.

**Cause.** That of [append-to-written-row-group.md](append-to-written-row-group.md). It was first taken for a fault that no byte shows, but a
local file's checkpoint has the right value, and only its WAL lacks it.

**Fix.** In 40 combinations of loads and changes, each loss had its last row group logged as rows instead of blocks. For such a commit to a table
with a nested column, the recovery scans those rows, and refuses it if a struct has only NULL fields.

**Cost.** A replay for each such commit; not measured. A correct struct of that form is refused there too.
[A later change](struct-check-of-a-mount-is-inexact.md) checks more types and smaller loads.

**Test.** `test_struct_whose_fields_are_not_logged_is_refused` in `tests/reports/test_mount_replays.py`.
