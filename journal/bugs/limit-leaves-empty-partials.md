# A LIMIT left empty partials for rows that it never read

**Finder:** an independent tester (a model).

**Symptom:** after a repeated `GROUP BY c LIMIT 10`, the same query without the `LIMIT` returned 1,228,801 of 2,457,601 groups. With other
data, the repeated query failed with "a thread has not flushed the rows of its partial aggregate".

**Cause:** DuckDB plans that aggregate as a sink that stops its pipeline, which it did at the first rows above the budget. The execution
then took each row group that the scan had not reached for one without matching rows.

**Fix:** an execution records nothing if any operator or sink has stopped its pipeline. DuckDB notes that in one place, the sink's
`can_block` flag, so the check also covers a join with an empty build side. A query that a `LIMIT` has stopped returns to DuckDB's plan.

**Wrong guess:** counting the threads that reach `FinalExecute` is not enough. DuckDB still calls it if the sink stops during the flush of
an earlier operator. This was found by reading.

**Cost:** one uncontended lock for each execution.

**Tests:** `test_scan_that_a_limit_has_stopped_records_nothing`, and `_check_stopped_scans` of the differential test.
