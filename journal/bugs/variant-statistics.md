# Wrong statistics of `VARIANT` hid rows, deleted others, and converted values

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a filter missed the rows of a small row group, and a `DELETE` of the other rows removed them too. An upsert
stored `'007'` as 7.

**Cause:** DuckDB leaves the statistics of an unshredded row group and of a constant uninitialized, and its merge treats that
as empty. The merged statistics claim one type and bounds for all values. The optimizer then folds filters, and compressed
materialization casts to that type.

**Fix:** `wrong_statistics.cpp` gives the optimizer no statistics of a column whose type contains a `VARIANT`, and none of a
cast to it. That also covers the wrong statistics that volumes already store. The optimizer copies a plan by serializing it,
which restores the system catalog's callbacks, so those are replaced too.

**Rejected:** marking the table's own statistics as inconsistent, since a checkpoint recomputes them.

**Cost:** no filter on such a column is folded at planning time, in any cast or copied scan of the instance; not measured. A
scan still skips row groups. Stock DuckDB still uses the stored statistics, on a mount or in an export.

**Test:** `tests/extension/test_wrong_statistics.py`: `test_filter_finds_the_variants_of_an_unshredded_row_group` and
`test_constant_variants_keep_their_types_beside_a_cast_column`.
