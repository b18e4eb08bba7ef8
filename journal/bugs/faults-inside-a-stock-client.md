# Faults inside a stock client

**Found by** independent testers (models), on the mount. They are open there, and the extension prevents them.

## Faults that a local file has without a crash

The `local` cases of `tests/known_issues/test_stock_duckdb.py` show each symptom on a local file. In the `mount` cases, a replay gives the client's own
wrong value, so the mount has kept what it was given.

| Cases | Why no byte shows the fault |
|---|---|
| `overlapping_updates` | It equals an intended replacement of the updated row. [The other order](update-of-a-moved-row-on-a-mount.md) is refused |
| `child_beside_deleted_parent`, `parent_of_child_renamed_by_a_checkpoint`, the child of a failed commit | Each commit is well-formed. Only a check of the constraint against the stored rows shows it, at a replay for each commit; not built |
| `rebuild_beside_insert`, `added_column_beside_insert` | They equal a rebuild with a filter, and a column that is filled for some rows |
| `rowid_beside_checkpoint`, `delete_by_variant_field` | They equal an intended delete of the other row. The WAL has no statements |
| `update_to_equivalent_value`, an inserting CTE read by `fetchone()` | Nothing is written |
| `update_with_several_matches`, `upsert_of_variants`, `new_index_in_old_snapshot`, `struct_read_in_its_bulk_load`, `struct_read_behind_checkpointed_nulls` | The client computes a wrong value, and logs it correctly |
| A saved `COMMIT` that reports an interrupt | Its requests are those of any commit |
| `LASTING_ERRORS` | The client's memory is damaged by a statement that writes nothing |
| A commit that runs out of memory | Its remains reach a later checkpoint as ordinary rows. It has no local case |
| `WRONG_STATISTICS` | They are wrong reads of an exported, local file |
| `upsert_under_default_collation`, `upsert_ignores_null_key` | They equal an intended update of those rows |
| `insert_or_ignore_drops_valid_row`, `copy_omits_triggers` | They equal an insert of fewer rows, and a copy of a database without triggers |
| `bulk_load_corrupts_overflow_string`, `count_ignores_filter_on_second_field`, `large_sort_ignores_first_key`, `offset_skips_wrong_row_groups` | They are wrong reads |

The names that are no case of that file are scripts in `journal/duckdb-faults/`, which run without a mount. The stored bytes do show three of their faults:

| Script | Possible check, not built |
|---|---|
| `unique_key_ignores_collation` | Refusing a unique key on a column with `COLLATE`, which also refuses tables without such duplicates |
| `checkpoint_changes_sign_of_nan` | Comparing the NaNs of each checkpoint with those of a replay |
| `new_index_misses_concurrent_rows` | Comparing a new index with all rows. The verification compares 2,048 at each end of the table |

## Losses that need a crash or a reopen

The tests are in `tests/known_issues/test_mount_recovery.py`.

| Fault | Attempt |
|---|---|
| `RECOVERY_MODE 'no_wal_writes'` | Under `strace`, its `ATTACH` makes the calls of any other, and a commit makes none. The test commits while the mount is paused. Its checkpoints equal commits by checkpoint. So a mount that refused it would refuse every idle writer |
| A rolled-back `nextval`, whose value another transaction stores | The WAL was byte for byte that of a client that inserts a literal and never calls `nextval` |
| `nextval` in a transaction above `memory_limit` | The WAL has an earlier value of the sequence, which is also that of a transaction with fewer calls |
| A coordinate system below format v1.5.0 | The WAL was byte for byte that of a plain `GEOMETRY`. [A further column is refused](mount-loses-a-coordinate-system.md) |

Two remedies for the sequences were rejected unbuilt. Advancing each past the maximum of the columns that use it changes a correct database with explicit
ids, and misses both tests, which have no default. Skipping as many values as the WAL has rows bounds nothing, since a drawn value need not be stored.
