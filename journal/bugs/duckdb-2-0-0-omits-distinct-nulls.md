# DuckDB 2.0.0 omits NULLs from `IS DISTINCT FROM`

**Found by** an independent tester (a model), on the mount. It counted 452 of 2,500 rows, in a file that DuckDB 1.5 had written.

**Cause (inferred).** It skips a segment whose only value equals the constant, although the segment has NULLs.

**Still open.** It is a wrong read of a correct file, also of a local one. The mount does not know the release of a 2.0 client. DuckDB 2.0.1 is right.

**Test.** `test_duckdb_2_0_0_finds_nulls_that_are_distinct_from_the_only_value` in `tests/known_issues/test_stock_duckdb.py`.
