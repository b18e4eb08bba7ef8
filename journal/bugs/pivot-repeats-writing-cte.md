# A writing CTE before a `PIVOT` inserted its rows twice

**Finder:** an independent tester (a model). A local file does the same.

**Cause:** without an `IN` list, DuckDB's parser adds a statement that finds the pivot's columns, and copies every CTE into it.

**Fix:** `pivot_writes.cpp` refuses that statement if it changes a volume, and names the `IN` list. The columns can depend on the
returned rows, so omitting the CTE there is not possible in general.

**Cost:** that refusal.

**Test:** `test_writing_cte_before_a_pivot_never_runs_twice` in `tests/extension/test_written_rows.py`.
