# A filter skipped the rows of a shredded `GEOMETRY` column

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** After a checkpoint, an equality filter counted 1,272 of 75,000 multipoints, and a `DELETE` of the other rows
removed 98,304 that it should have kept.

**Cause:** DuckDB evaluates the geometry's filter on the statistics of the segment that has its list offsets.

**Fix:** The scan accepts no filter on a column that contains a `GEOMETRY`, so DuckDB evaluates it above the scan.

**Failed attempt:** that alone swapped the scan's columns if only the filter read the geometry, since the scan ignores a
projection of all its columns. `PreserveProjection` adds one.

**Cost:** Such a filter skips no row group, and uses no index; not measured.

**Test:** `test_filter_finds_shredded_geometries` in `tests/extension/test_wrong_statistics.py`.
