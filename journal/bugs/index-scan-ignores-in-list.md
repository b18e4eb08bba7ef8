# An index scan ignored an `IN` list with a NULL

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** `DELETE ... WHERE id IN (1, 2, 4) AND id IN (4, 7, NULL)` also removed 1 and 2.

**Cause:** only the scan applies such a list, and an index scan fetches the union of all lists and equalities on its column.

**Fix:** the table is scanned if such a list has another list or equality beside it. The scan decides when it starts, so a join's keys
count too. No attempt failed.

**Cost:** those lookups scan the row groups that their bounds admit.

**Test:** `test_lookup_applies_a_list_with_a_null_beside_other_keys`.

**Missed at first:** that test failed with the static extension, which did not wrap the scans of an inlined CTE: they have the host's function
pointers. It now accepts those too. Recognizing a scan by its name failed, because that also replaced the scan of an index build.
