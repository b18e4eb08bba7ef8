# The minimum of an imported column of NaNs was infinite

**Finder:** an independent tester (a model).

**Symptom:** `min` returned `inf`, which no row had, on a file of DuckDB 1.5.

**Cause:** 1.x stores that minimum for a row group with only NaNs, and 2.0.1 answers from it.

**Fix:** `wrong_statistics.cpp` marks such bounds as inexact. No attempt failed.

**Cost:** those row groups are scanned.

**Test:** `test_minimum_of_the_nans_of_an_older_release_is_nan`.
