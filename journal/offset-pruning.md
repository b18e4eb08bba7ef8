# Wrong rows for OFFSET

For `ORDER BY ... OFFSET`, DuckDB skips row groups by their row counts, and deducts those from the offset. That is wrong
with a second sort key among NULLs, over `unnest`, and with a percentage (`duckdb-faults/offset_skips_wrong_row_groups.py`).

- **Remove `get_partition_stats` before the optimizers, if the plan has an offset.** Not built. An aggregate in the same
  statement would lose its statistics, and a scan that CTE inlining copies is deserialized, which looks the function up again.
- **Undo the pruning after the optimizers.** Chosen. DuckDB keeps the original offset in `unpruned_offset`, so both the
  scan and the limit can be restored. A large offset now sorts the rows that DuckDB would skip.
