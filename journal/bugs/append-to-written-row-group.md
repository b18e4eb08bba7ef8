# An insert after a bulk load lost its struct fields, or crashed the writer

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a transaction loaded 200,000 rows whose last row group had only NULL structs, and then inserted a struct. Its
fields were NULL on the writer and in the WAL. With `GEOMETRY`, the same steps crashed the process, and with `VARIANT` they
raised an internal error.

**Cause:** DuckDB writes a large insert's row groups before the commit. It starts a new row group afterwards only if the last
one is already persistent, which it is not while its partial block is pending. The second insert then entered a compressed
row group, whose scan skips the fields behind constant NULLs. The earlier workaround ran only after a catalog change.

**Fix:** `row_writes.cpp` puts an operator below every appending sink. At its first chunk, `append_mode.cpp` checks whether
the transaction's last row group has been written, by any route, and then requires a new one.

**Rejected:** a check before each statement misses a second insert in one statement, as with a data-modifying CTE.

**Cost:** at most one more row group for each insert that follows a bulk load. `EXPLAIN` shows the operator.

**Test:** `tests/extension/test_bulk_loads.py`: `test_struct_after_a_bulk_load_keeps_its_fields` and
`test_insert_after_a_shredded_bulk_load`.
