# A comparison ignored the NULLs of `TRY_CAST`

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** `TRY_CAST(code AS INT) IS DISTINCT FROM NULL` matched the `ENUM` value 'n/a', so a `DELETE` removed it.

**Cause:** DuckDB moves a cast that it considers invertible to the constant, although it can fail for a row.

**Fix:** `wrong_expressions.cpp` encloses such a `TRY_CAST` in `COALESCE`, unless it is between numbers. No attempt failed.

**Cost:** such a filter uses no index; unmeasured.

**Test:** `test_comparison_keeps_the_nulls_of_a_failed_cast`.
