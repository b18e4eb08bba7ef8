# `executemany` stored a provisional `rowid`

**Found by** an independent tester (a model).

**Symptom.** `UPDATE t SET id = id + 10, value = rowid` stored another value than DuckDB's `executemany` does, if two parameter sets changed the same row.

**Cause.** The batch shares one transaction, in which an inserted or moved row has a provisional `rowid`.

**Fix.** A statement that names `rowid` commits each row separately, unless it only ends with `rowid = ?`. That is the usual way to delete or update many rows.

**What remains.** Such a filter misses a row that an earlier row of its batch has moved, if the program has predicted the new `rowid`.

**Test.** `test_stored_row_id_is_that_of_a_committed_row`.
