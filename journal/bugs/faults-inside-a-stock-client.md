# Faults of stock DuckDB on a mount, by class

**Found by** independent testers (models), on the mount. They are open there, and the extension prevents them.

| Class | Meaning | Rule |
|---|---|---|
| 1 | pailfs's own, or a fault of DuckDB that needs a replay, a checkpoint, a crash or an I/O error | Fix it, unless an attempt fails or no fix is possible |
| 3 | Inside a client without the extension, where no byte shows it | Show that a local file fails alike |

Class 2, a fault that occurs through the extension, is not the mount's.

Each proof is a script in [`journal/duckdb-faults/`](../duckdb-faults/) that runs stock DuckDB without pailfs. Those marked * are in its directory `without-extension/`.
`scripts/follow-duckdb` runs both kinds. Each script below was run on a local file, the in-memory ones by giving `duckdb.connect` a default path, and each printed its wrong result.
`tests/known_issues/test_stock_duckdb.py` has the same faults on a mount, where a replay gives the client's own wrong value.

## Class 3

| Entry | Proof | Why no byte shows it |
|---|---|---|
| Overlapping transactions lose a change | `overlapping_updates_lose_one`, `table_rebuild_loses_concurrent_row` | It equals an intended replacement, or a rebuild with a filter. [The other order](update-of-a-moved-row-on-a-mount.md) is refused |
| A new index or column omits a row | `new_index_misses_concurrent_rows`, `new_index_ignores_snapshots`, `added_column_misses_concurrent_row` | It equals a column that is filled for some rows. Only a comparison with all rows shows the index; the verification compares 2,048 at each end |
| A child row has no parent | `foreign_key_misses_concurrent_delete`, `foreign_key_accepts_failed_commit` | Each commit is well-formed. Only a replay for each commit could check the constraint |
| The instance is invalidated | `conflict_in_commit_invalidates_instance`, `new_index_reads_old_definition`, `foreign_key_fails_during_checkpoint` | The statement writes nothing |
| An update to an equal interval, or an inserting CTE, is lost | `update_omits_equal_value`, `fetched_row_is_not_committed` | Nothing is written |
| `UPDATE ... FROM` mixes matches | `update_mixes_matches` | The client computes a wrong value, and logs it correctly |
| `INSERT OR IGNORE` drops a row | `insert_or_ignore_drops_valid_row` | It equals an insert of fewer rows |
| An upsert overwrites other rows | `upsert_ignores_null_key`, `upsert_applies_default_collation` | It equals an intended update |
| A unique key ignores `COLLATE` | `unique_key_ignores_collation` | Refusing such a key would also refuse tables without duplicates |
| `COPY FROM DATABASE` omits triggers | `copy_omits_triggers` | It equals a copy of a database without any |
| A dropped or replaced macro or type drops an index | `dropped_type_drops_index`*, `replaced_macro_drops_index` | It [equals `CASCADE`](dropped-type-or-macro-drops-its-index-on-a-mount.md), or `DROP INDEX` |
| A new column changes an index on a field | `added_column_changes_index_keys` | The catalog equals that of an index on that column |
| The `COMMIT` of an aborted transaction returns | `aborted_commit_returns` | Nothing is written |
| An interrupted `COMMIT` is saved | `interrupt_hides_saved_commit` | Its requests are those of any commit |
| `max` includes a failed commit | `maximum_includes_failed_commit`* | It is a wrong read |
| A bulk load's transaction loses fields, corrupts strings or crashes | `bulk_load_loses_struct_fields`*, `bulk_load_corrupts_overflow_string`, `bulk_load_of_geometries_crashes`* | They are wrong reads. [Most such WALs](struct-check-of-a-mount-is-inexact.md) are refused |
| A struct behind checkpointed NULLs is read without fields | `scan_loses_fields_of_appended_struct` | It is a wrong read |
| Statistics give wrong results | `variant_statistics_omit_values`, `filter_skips_shredded_geometries`, `minimum_of_infinity_is_finite`, `count_ignores_filter_on_second_field` | They are wrong reads, also of an export. A `DELETE` equals one of other rows |
| Sorts, `LIMIT` and `OFFSET` | `large_sort_ignores_first_key`, `offset_skips_wrong_row_groups`, `top_n_ignores_deleted_rows`, `grouping_sets_lose_limit` | Likewise |
| `extract`, `date_trunc`, `TRY_CAST`, local dates and times | `expressions_select_wrong_rows`, `date_cast_omits_last_hour`, `local_time_is_not_monotonic`, `time_cast_has_wrong_bounds` | Likewise |
| Intervals and windowed quantiles | `functions_compare_interval_fields`, `windowed_quantile_has_wrong_order` | Likewise |
| An `IN` list, and joins | `index_scan_ignores_in_list`, `common_subplan_confuses_self_join`, `asof_join_loses_right_rows`, `outer_join_has_no_rows_in_statistics` | Likewise |
| Older releases misread a file | `old_format_lowers_string_maximum`, `duckdb_2_0_0_misreads_old_formats`* | Likewise |

## Class 1: DuckDB's, with a checkpoint or a crash

| Entry | Proof | Outcome |
|---|---|---|
| `RECOVERY_MODE 'no_wal_writes'` | `wal_omits_changes`* | No fix is possible. The files equal those of an idle writer. Under `strace`, its `ATTACH` makes the calls of any other, and a commit makes none |
| A rolled-back `nextval`, whose value another transaction stores | `wal_omits_changes`* | No fix is possible. The files equal those of a client that inserts a literal |
| `nextval` in a transaction above `memory_limit` | `eviction_loses_sequence_value`, `wal_omits_changes`* | No exact fix is possible. In four of five runs, the WAL of 56 MB equalled that of a valid client that draws 614,400 values and computes the others. The fifth was not examined |
| A checkpoint changes `rowid`s | `checkpoint_changes_row_ids` | The later `DELETE` equals one of another row |
| A commit by checkpoint loses struct fields | `checkpoint_loses_struct_fields`* | It [equals an intended empty struct](struct-check-of-a-checkpoint-depends-on-names.md). Wider checks [killed valid clients](wider-struct-check-kills-and-delays-valid-clients.md) |
| A commit that runs out of memory is saved in part | `commit_without_memory_is_saved_in_part`* | Its remains reach a later checkpoint as ordinary rows, like a commit by checkpoint |
| A renamed child loses its foreign key | `rename_detaches_foreign_key` | [Refused](stock-writer-disables-a-constraint.md), unless a new child takes the name in a commit by checkpoint |
| A `GEOMETRY` loses its coordinate system | `old_format_loses_coordinate_system`* | [Refused](mount-loses-a-coordinate-system.md), unless the catalog equals that of a valid change |
| A checkpoint changes a NaN's sign | `checkpoint_changes_sign_of_nan` | Not attempted. The only refusal is a kill, at each checkpoint of such a column, after a replay and a scan of every floating-point column |

Three remedies for the sequences were rejected unbuilt. Advancing each past the maximum of the columns that use it changes a correct database with explicit ids, and misses
a column without a default. Skipping as many values as the WAL has rows bounds nothing, since a drawn value need not be stored. Refusing a commit in which one column has
both the last and the next value of a sequence also refuses a first order with the quantities 1 and 2.

## Class 1: pailfs's own

| Entry | Outcome |
|---|---|
| An `ATTACH` overlaps a reader mount's kill, unmount or replacement | [Fixed](restarted-reader-mount-hides-the-wal.md), if the mountpoint is writable |
| An `ATTACH` overlaps a reader mount's start | [Fixed](attach-during-reader-mount-start-mixes-snapshots.md) inside the PID namespace, and narrowed outside it |
| A DuckDB 1.4 reader outside the PID namespace | [Fixed](duckdb-1-4-reader-never-advances.md), unless another client's requests overlap its `ATTACH` |
| A truncated archive after a crash | [Fixed](archive-after-a-crash-is-truncated.md), except after a restore or a failed recovery |
| An unsaved commit after `umount -f` | [A race remains](clients-outlive-a-paused-mount.md). The kernel fails the calls itself, the lost commit makes none, and the abort's only signal is also that of every request |
| An idle fork answers while the supervisor is frozen | [No complete fix is possible](clients-of-a-frozen-container-answer.md). A fork makes no request, and can start after the freeze. Stopping the process group would stop the client's shell script too |
| The check of a checkpoint's structs kills a valid client | [It equals the loss](wider-struct-check-kills-and-delays-valid-clients.md), which is worse. No commit that has returned is lost |
