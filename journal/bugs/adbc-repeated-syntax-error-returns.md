# The repetition of an ADBC query with a syntax error returned

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** after an ingestion, the second `execute` of such a query did nothing, and raised no error. Until
[the correction in the driver](adbc-ingested-parameters.md) it was refused, and the test had stopped requiring an error.

**Cause:** Python does not set a repeated query again. After a syntax error the driver's statement has no query, and executes successfully.

**Fix:** a statement that such a query leaves without one gets a failed preparation, whose execution is an error.

**Failed attempt:** the first version covered only a syntax error on a cursor with an ingestion target. Another tester (a model) retried
`UPDATE ...; INSERT ...` after a conflict of the first statement. That returned, and saved nothing.

**Cost:** each query visits its connection's statements twice; not measured. The retry fails instead of running, with DuckDB's text
"unsuccessfully prepared", which cannot be changed. It needs a new cursor. Threads that share one connection, which ADBC forbids, can get
further errors.

**No bug:** the tester also saw a repeated failed `commit()` abort the next transaction. Its error says to call `rollback()`, and each
statement fails until then.

**Tests:** `test_parameters_of_an_invalid_query_are_not_ingested`, and `test_repetition_of_a_failed_query_fails`.
