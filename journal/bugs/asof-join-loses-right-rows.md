# An outer `ASOF` join lost right rows, or never returned

**Finder:** an independent tester (a model), on the optimizer. A local file does the same.

**Symptom:** `ASOF FULL JOIN` and `ASOF RIGHT JOIN` omitted rows whose key the left side lacked, or waited until an interrupt.

**Cause:** a search for a task advances each hash partition by one stage. A partition without left rows has a stage without tasks, so the
search fails, and the last thread finishes or blocks.

**Fix:** `asof_joins.cpp` replaces the operator by a subclass that never blocks, and searches again. A retry on several
threads was rejected untried, since one of them can take the task that would keep the other running.

**Cost:** these two joins sort and merge on one thread. Two tables of 3 million rows take 1.5 s instead of 0.45 s with four threads.

**Without the optimizer,** DuckDB does not call the extension that replaces the operator, so these joins are refused in a statement that
reads a volume. Replacing the operator after the binder failed: a correlated subquery then raised an internal error.

**Test:** `tests/extension/test_asof_joins.py`.
