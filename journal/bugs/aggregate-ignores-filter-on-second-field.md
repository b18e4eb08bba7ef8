# `count`, `min` and `max` ignored the filter on a struct's second field

**Finder:** an independent tester (a model), on the writer, a reader and a local file.

**Symptom:** a count of 100,000 for 10,000 rows, if the first filter accepted or rejected whole row groups.

**Cause:** DuckDB answers these from the row groups' statistics, and keeps the filters in a map whose key omits the field.

**Fix:** `wrong_statistics.cpp` reports the bounds of a field as inexact.

**Cost:** such an aggregate on a field scans the row groups that its filters do not exclude; unmeasured.

**Test:** `test_aggregate_applies_the_filters_on_all_fields_of_a_struct` in `tests/extension/test_wrong_statistics.py`.
