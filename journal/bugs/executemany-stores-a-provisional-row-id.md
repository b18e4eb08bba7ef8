# `executemany` stored a provisional `rowid`

**Found by** an independent tester (a model).

**Symptom.** `UPDATE t SET id = id + 10, value = rowid` stored another value than DuckDB's `executemany` does, if two parameter sets changed the same row.

**Cause.** The batch shares one transaction, in which an inserted or moved row has a provisional `rowid`.

**Fix.** A statement that names `rowid` commits each row separately, unless it is a `DELETE`, which moves no row, or an `UPDATE` whose whole filter is `rowid = ?`.

**Second fix.** That filter missed a row that an earlier row of its batch had moved, if the program had predicted the new `rowid`. Such a batch is now kept only if each parameter set has changed a row.
The cost is a commit for each row if one `rowid` does not exist, or if the filter has a further condition.

**Test.** `test_stored_row_id_is_that_of_a_committed_row`.
