# A checkpoint changed the sign of a NaN

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** `signbit` of a committed `-nan` was false after a checkpoint.

**Cause:** all NaNs compare equal, so a segment of them has constant statistics, and DuckDB stores only those.

**Fix:** `segment_flushes.cpp` widens the statistics while DuckDB decides that, and restores them. Stored wide bounds would give
stock DuckDB a wrong `min`. The optimizer also takes such statistics for a positive constant, so `WHERE signbit(x)` found no row:
`wrong_statistics.cpp` hides them, and keeps filters that print a number or take its sign out of the scan.

**Cost:** such a segment takes the space of its compressed values; unmeasured. The format is unchanged.

**Test:** `test_nans_keep_their_signs_under_every_compression` in `tests/extension/test_written_rows.py`.
