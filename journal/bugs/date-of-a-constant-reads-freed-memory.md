# Comparing the date of a constant timestamp read freed memory

**Finder:** an independent tester (a model), on the extension, in [that fix](date-cast-filter-omits-last-hour.md). No release had the bug.

**Symptom:** outside UTC, `now()::DATE >= '2024-01-03'` could crash the process, and did so under `MALLOC_PERTURB_`.

**Cause:** the bounds kept a reference to the cast's argument while DuckDB bound a call around it. The binder replaces a constant argument.

**Fix:** a constant cast gets neither that call nor bounds, and no reference is held across the binding. No attempt failed.

**Cost:** none.

**Test:** `test_date_of_a_constant_timestamp_can_be_compared`.
