# `max` of the lowest `TIMESTAMP_NS` was a day too late after a checkpoint

**Finder:** an independent tester (a model). A local file does the same.

**Cause:** the upper bound of empty statistics is the type's minimum, 1677-09-22, and `make_timestamp_ns` gives earlier values.
The [earlier fix](minimum-of-infinity.md) covered only infinite values.

**Fix:** any bound outside the limits of its type makes the statistics inexact.

**Cost:** such a table is scanned.

**Test:** `test_maximum_of_a_timestamp_below_the_limit_of_its_type` in `tests/extension/test_wrong_statistics.py`.
