# `Reader.execute` repeated a query whose input was consumed

**Found by** an independent tester (a model).

**Symptom.** A query joined the volume with a pipe, or with an object that has `__arrow_c_stream__`. After a killed daemon and an outage beyond the sync timeout, its count was 0 instead of 6,000, without an error.

**Cause.** The retry checked only the types of the earlier statements. The failed execution had read the input, which was then empty.

**Fix.** Before the retry, `EXPLAIN` lists the table functions of each statement, also behind views and macros. The retry runs only if all are known to be repeatable, such as `range`, pandas and Parquet. Otherwise the first error is raised.

**Two gaps,** found by an independent tester (a model). With `explain_output = 'optimized_only'`, the plan does not name `read_csv`. DuckDB runs the subquery of `PIVOT ... IN (subquery)` in its binder, so no plan has it.
The retry now needs the physical plan, and a statement whose text has `PIVOT` and then `IN` is not repeated.

**Cost.** A plan does not tell a pipe from a file, or an Arrow stream from a table, so no query of CSV, JSON or Arrow data is repeated. Nor is a statement that `EXPLAIN` refuses. The extension itself still continues every query on the next daemon within the sync timeout.

**Not covered.** A user's function that consumes an iterator.

**Test.** `test_execute_repeats_no_query_that_has_consumed_its_input` in `tests/e2e/test_python_reader_safety.py`.
