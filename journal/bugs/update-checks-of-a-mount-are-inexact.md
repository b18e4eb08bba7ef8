# A mount's checks of updates missed losses, and refused valid commits

**Found by** an independent tester (a model), on the mount, in the checks of [restored values](restored-value-is-missing-on-a-mount.md) and
[moved rows](update-of-a-moved-row-on-a-mount.md).

| How it showed | Cause | Fix |
|---|---|---|
| A restored value was lost if its transaction began with `DROP COLUMN` or `RENAME TO` | The new path was looked up in the old catalog | The checked prefix of the WAL ends behind that `ALTER`, with an added commit entry |
| It was lost if a replaced table had that row set to NULL. An exact update of a replacing table was refused | The state of a name outlived its table | A `DROP TABLE` entry resets it |
| Each update of a NULL `TUPLE` after a batch was refused | Only a `STRUCT` was known to have no value of its own | Both are |
| An update of a row that moved with 122,880 others was lost | Logged row groups did not count as an insert | They do |

**Cost.** A value that is restored behind those two statements is refused as it is in a later commit, until a `CHECKPOINT`.

**Tests.** `test_value_that_is_not_logged_is_found_across_a_schema_change` and `test_exact_update_after_a_batch_is_accepted` in
`tests/reports/test_mount_replays.py`; `test_update_of_a_concurrently_moved_row_is_refused` in `tests/reports/test_mount_verification.py`.
