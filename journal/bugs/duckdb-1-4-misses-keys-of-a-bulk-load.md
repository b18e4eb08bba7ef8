# A DuckDB 1.4 reader missed the keys of a bulk load

**Found by** an independent tester (a model), on a reader mount. After an insert of 130,000 rows, 1.4 counted them, but `WHERE id = 5` found none.

**Cause.** From 122,880 rows on, the WAL has row groups, which that release evidently replays without its indexes. Its source was not read.

**Fix.** Such an entry is a hazard in the formats before v2.0.0, so [the mount applies that WAL itself](reader-mount-refuses-most-versions.md).

**Cost.** A local recovery for each such version, also in format v1.5.0, which the WAL does not tell from v1.4.0; not measured. A reader mount without
Python refuses it until the writer's next checkpoint.

**Test.** `test_duckdb_1_4_finds_the_keys_of_a_bulk_load` in `tests/reports/test_mount_releases.py`.
