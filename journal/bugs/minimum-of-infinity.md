# The minimum of infinite dates was finite

**Finder:** an independent tester (a model), on the extension.

**Symptom:** after a checkpoint, `min` of a column with only `'infinity'` was the largest finite value.

**Cause:** DuckDB starts a minimum at the largest finite value, and answers `min` from the statistics. `max` fails alike.

**Fix:** `wrong_statistics.cpp` reports a partition's bounds as inexact if either is an infinite date or timestamp.

**Cost:** `min` and `max` scan a column that has an infinite value; not measured.

**Test:** `test_extremes_of_infinite_values_are_infinite` in `tests/extension/test_wrong_statistics.py`.
