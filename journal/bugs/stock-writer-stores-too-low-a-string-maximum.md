# DuckDB 1.x misses strings that a stock 2.0 writer has stored

**Found by** an independent tester (a model), on the mount. In format v1.5.0, a reopened writer added `'dock90'` behind `'dock9'`, and a 1.5 reader's
filter missed it.

**Cause.** DuckDB 2.0 loads a short maximum as a prefix, keeps it for a longer string, and stores it padded with zeros. DuckDB 1.x takes that as exact.

**Still open** for a stock writer, on a local file too. Refusing the checkpoint would kill ordinary writers at each retry. A reader mount could rewrite the
statistics in an overlay, at the cost of reading all metadata of each version; not built.

**Test.** `test_duckdb_1_finds_a_string_that_extends_the_stored_maximum` in `tests/known_issues/test_stock_duckdb.py`.
