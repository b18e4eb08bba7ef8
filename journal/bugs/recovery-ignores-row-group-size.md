# The recovery ignored its client's `ROW_GROUP_SIZE`

**Found by** an independent tester (a model), on the mount. After a recovery, `ADD COLUMN` and an insert gave "Corrupted segment tree".

**Cause.** The recovery stored the WAL's rows in a row group of the default size. After an `ALTER`, DuckDB appends to the last one, and its free space
underflows if that is above the client's size.

**Fix.** No file records that size, so the recovery uses the smallest, 2,048, without optimistic writes. Inferring it from the checkpoint fails for a new table.

**Cost.** The WAL's rows are in small row groups until a later checkpoint merges them, also in an export. DuckDB does not merge those of every indexed table.
Three alternating runs, at a load average of about 60:

| WAL | Recovery before | After | File before | After |
|---|---|---|---|---|
| 62 MiB, 2 columns | 2.5-3.0 s | 2.8-2.9 s | 26 MiB | 61 MiB |
| 48 MiB, 100 columns | 3.7 s | 4.4-5.1 s | 51 MiB | 56 MiB |

The client's next checkpoint reduced their 735 and 245 row groups to 618 and 128.

**Test.** `test_recovery_suits_any_row_group_size` in `tests/reports/test_mount_replays.py`.
