# DuckDB 1.x missed strings above a table's stored maximum

**Found by** an independent tester (a model), on the mount and on exports.

**Symptom.** In format `v1.5.0`, a table had `dock9`, and a later writer inserted `dock90`. DuckDB 1.4 and 1.5 found no row with that name.

**Cause.** DuckDB 2.0.1 loads a short maximum of an old format as a prefix, which absorbs longer strings in a merge. A checkpoint stores it as the
table's maximum, which 1.x reads as exact.

**Fix.** `string_bounds.cpp` pads the maxima of the segments whose row groups a checkpoint rewrites. It removes the bounds of one other row group
in memory, so the table stores none.

**What failed.** Storing one segment without bounds. DuckDB 1.5's top-N assumes that a row group's maximum is one of its values, and returned
`dock9` as the highest name.

**Cost.** In an old format, a table usually stores no table-wide string bounds, and the writer cannot skip one of its row groups by them. The first
checkpoint loads that row group's string metadata. Not timed.

**Still open.** A table that is already stored stays wrong for 1.x until the extension changes it. Stock DuckDB on a mount still has the fault.

**Test.** `tests/extension/test_string_bounds.py`.
