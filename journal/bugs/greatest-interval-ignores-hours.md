# `greatest` took 1 day for longer than 30 hours

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** an `UPDATE` with `greatest(transit, INTERVAL 1 DAY)` shortened a value of 30 hours.

**Cause:** `greatest` and `least` compare sort keys, which DuckDB does not normalize for intervals.

**Fix:** `interval_functions.cpp` replaces them by `max` and `min` of a list. Normalized arguments would turn 30 days into a month, and a
changed function would give indexes other keys than stock DuckDB's.

**Cost:** a list for each row; unmeasured. [Indexes](lists-misjudge-intervals.md) keep DuckDB's function.

**Test:** `test_greatest_and_least_compare_the_lengths_of_intervals`.
