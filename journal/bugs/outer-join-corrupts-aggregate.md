# An aggregate above an outer join wrote outside its states

**Finder:** an independent tester (a model). A local file does the same.

**Symptom:** a `GROUP BY` of one column with two aggregates, above a `LEFT JOIN`, crashed the process or committed totals that were up to 7%
too low.

**Cause:** DuckDB's hash table caches the addresses of a dictionary vector's groups, and their common high 32 bits. A constant vector replaces
only those bits, so the dictionary's next clustered update goes to another 4 GiB range.

**Fix:** `clustered_aggregates.cpp` removes the clustered update, unless the group column comes from a scan or an aggregate through filters,
functions of one column, and the sides of joins that get no NULLs. A `DISTINCT ON` gets a constant second key instead, although no attempt
made it crash.

**Wrong guess:** the first guard looked only for outer joins. `GROUP BY CASE WHEN ... THEN 'x' ELSE region END` above an inner join still
failed in 8 of 10 processes, so the guard now lists what is safe.

**Check:** with a new 5 GiB mapping and new threads before each of 30 queries, 7 of 10 processes failed on the `LEFT JOIN` before the fix, and 9
of 10 on the `CASE`. None of 10 failed on either afterwards.

**Cost:** such a query over 2 million rows took the same CPU time within 1% (medians of 80 alternating runs). The guard applies to every
database of the instance. `EXPLAIN` shows the calls as `unclustered_sum`.

**Test:** `tests/extension/test_clustered_aggregates.py` checks the plan, since the fault depends on addresses.
