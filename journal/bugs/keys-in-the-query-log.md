# DuckDB's query log had the keys and the environment

**Found by** an independent tester (a model), on the Python package.

**Symptom.** If `prepare_instance` enabled the query log, locked-down SQL read the store's secret key, the encryption key and
every environment variable from `duckdb_logs`.

**Cause.** The package passed the options of `ATTACH` through `SET VARIABLE name = <literal>`, and the log has each
statement's text.

**Fix.** The options are parameters of the `ATTACH`. Literals had been chosen because a parameter made DuckDB import pandas,
which 2.0.1 does not do for strings, numbers and lists.

**Cost.** None.

**Test.** `tests/e2e/test_python_secrets.py`.
