# An ADBC query's parameters were ingested if their count differed from the query's

**Finder:** an independent tester (a model), on the clients.

**Symptom:** after `adbc_ingest`, that cursor ran a query with two parameters, one of which a session variable supplied. The other
replaced the ingested table.

**Cause:** [the refusal](adbc-ingested-parameters.md) suspected only a statement with as many parameters as the data had columns.

**Fix:** the count is ignored if the connection's last prepared statement has parameters and was never executed. No attempt failed.

**Cost:** a repeated ingestion into a table is also refused directly after an open cursor's `adbc_prepare` or empty `executemany`.
A second tester (a model) met that in a plain loop.

**Replaced** by [a correction in the driver](adbc-ingested-parameters.md), which needs no count.

**Test:** `test_query_with_another_parameter_count_is_not_ingested` in `tests/clients/test_adbc.py`.
