# The wider check of a checkpoint's structs killed and delayed valid clients, and missed a loss

**Found by** an independent tester (a model), on the mount, in [that check](struct-check-of-a-checkpoint-depends-on-names.md). Its developer recorded the first.

| How it showed | Cause | Fix |
|---|---|---|
| A commit by checkpoint that emptied a struct killed its client, without any `ALTER` | Each WAL with a nested insert was probed | A table is probed only if DuckDB can have appended to a stored row group |
| One that gave it another value did too, after an appended row was deleted | Any other value counted as damage | Only after an `ALTER`, or with an index that has that effect |
| An `UPDATE` beside 20 sparse structs took 67 s instead of 1 s | Each probe scanned each struct of its type | One scan of a struct serves all probes |
| Fields were lost if the checkpoint's commit added an equal row to another table | The exact rows of all structs were summed | Only those of the probe's struct and of damaged ones count |

DuckDB appends to a stored row group after an `ALTER`, and with an index in an old format or of another type than ART. DuckDB 2.0.0 also does after a failed
commit. The mount assumes one if it has refused a commit of that client, if the WAL drops anything, or if another table has an index. It also probes after
a bulk load that is logged as rows.

**Wrong guess.** The mount's own refusals seemed to be enough. On a local file, 2.0.0 also lost the field after a commit's key conflict in another table,
which writes nothing. It kept it after a conflict in the same table.

**Cost.** Up to two more catalog queries at such a checkpoint; not measured. The tester's `UPDATE` took 1 s in one run.

**Still open.** In the probed states, a commit by checkpoint that empties a probed value while row groups are merged kills its client. No byte distinguishes
that from the loss, which is worse. [A later fix](failed-commit-hides-a-lost-struct.md) covers the other failed commits of 2.0.0.

**Tests.** In `tests/reports/test_mount_replays.py`: `test_checkpoint_whose_commit_changes_a_struct_before_a_load_is_accepted`,
`test_check_of_a_checkpoint_scans_no_struct_once_for_each_probe`, `test_checkpoint_that_loses_struct_fields_after_a_key_conflict_is_refused` and the case
`copied_by_the_checkpoint`. In `tests/known_issues/test_mount_recovery.py`: `test_checkpoint_whose_commit_empties_a_struct_before_a_load_is_accepted`.
