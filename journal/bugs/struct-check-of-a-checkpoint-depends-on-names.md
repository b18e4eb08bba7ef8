# A mount's check of a checkpoint missed lost structs, and killed valid clients

**Found by** independent testers (models), on the mount, in [that check](checkpoint-on-a-mount-loses-struct-fields.md), and by a developer's random test.

| How it showed | Cause | Fix |
|---|---|---|
| Fields were lost after `DROP INDEX`, or a failed commit of DuckDB 2.0.0 | The check listed the reasons for an append to a stored row group, and a failed commit leaves no byte | Each WAL with a nested insert is probed |
| They were lost in a table that took the name of a longer one | The scan started at the other table's last row | The WAL's renames discard that start |
| They were lost if the checkpoint's commit renamed or dropped a column, or renamed the table | A probe was a query with names, whose failure was ignored | A probe is data. It is sought in each struct of its type, and one row's plain values need only be a subset of the other's |
| They were lost if that commit deleted earlier rows, or updated a moved one | The row had a lower id than the search expected | The search starts 2 million rows earlier, and also tries the compacted id and 16 later values |
| A client that changed the value beside any deleted row was killed | Any other value counted as damage | Only an appended, deleted row in an earlier vector can supply one |
| A client that emptied the value after an `ALTER` was killed | The check ignored whether DuckDB could have erred | It needs a stored row group of constant NULLs, rows behind it, and row counts that show a merge |

The last rule makes the first one possible: without it, any commit by checkpoint that empties a sparse struct would kill its client.

**Failed attempt.** Without the fourth fix, 3 of 100 random histories still lost fields. Their first oracle was wrong too: an in-memory database has
the fault after `CHECKPOINT`. With all fixes, none of 130 lost a field: 32 were rightly refused, and 6 had the kill below.

**Rejected unbuilt.** Refusing the insert fails the first value of each new struct column, and needs a replay for each commit. Refusing each new empty
struct behind NULLs would also cover a struct whose own commit is the checkpoint. But it kills a client that loads one on purpose, at each retry.

**Cost.** Each checkpoint whose WAL has a nested insert replays that WAL. For 300,000 rows on a `file://` volume, in three alternating runs on a loaded machine,
it took 0.27 to 0.36 s instead of 0.11 to 0.27 s. With one struct in 3,000 rows, it took 0.91 to 1.04 s instead of 0.10 to 0.12 s.

**Still open,** with tests in `tests/known_issues/test_mount_recovery.py`. Each needs a commit by checkpoint.

- A struct that this commit appends is in no WAL. A local file loses it too, and behind its main header was byte for byte that of an intended empty one.
- If the commit deletes each probed value, the loss of later ones is missed.
- If it empties a probed value on purpose while row groups are merged, the client is killed.
  [A later change](wider-struct-check-kills-and-delays-valid-clients.md) narrows that, and fixes three other regressions.

**Tests.** In `tests/reports/test_mount_replays.py`: `test_checkpoint_that_loses_struct_fields_is_refused`,
`test_checkpoint_that_loses_struct_fields_after_a_failed_commit_is_refused` and `test_checkpoint_whose_commit_changes_an_appended_struct_is_accepted`.
