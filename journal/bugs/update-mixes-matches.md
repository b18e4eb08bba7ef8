# An update with several matches stored a row that equalled none of them

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** after `UPDATE ... FROM` or `MERGE` with several matches for a row, some with NULLs, 69 of 100 rows had columns
from different matches.

**Cause:** DuckDB removes duplicate row ids for each column separately, after it has dropped that column's NULLs, and with an
unstable sort. Threads also interleave their columns.

**Fix:** the operator of `row_writes.cpp` passes only the first match of each row. The actions of a `MERGE` share that
record: with one for each, a second tester got a row duplicated by two `UPDATE` actions.

**Cost:** 256 bytes for each 2,048 row ids that a statement updates. `UPDATE` counts and returns each row once, where DuckDB
does so for each match. `MERGE` still counts matches.

**Test:** `test_row_with_several_matches_gets_the_values_of_one` in `tests/extension/test_updated_values.py`.
