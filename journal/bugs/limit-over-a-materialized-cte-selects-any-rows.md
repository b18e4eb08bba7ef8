# A test expected fixed rows from a `LIMIT` over a materialized CTE

**Found by** the merge gate, in `test_template_with_a_materialized_cte_outlives_its_connections`.

**Symptom.** The reader returned the first rows of the CTE. The expected rows, which the writer had returned, included one from the second row group.

**Cause.** The test was wrong. Its limits have no `ORDER BY`, and DuckDB does not keep the order of a materialized CTE's rows. Stock DuckDB on a local file returned other rows in at least 1.5% of
the executions, with 32 threads on a busy machine, and among them those of the failure. My first attempt, with 8 threads on an idle machine, showed none in 3,000.

**Fix.** The case with unordered limits now selects columns that are equal in all of a tenant's rows. A new case with `ORDER BY` checks which rows are returned.
