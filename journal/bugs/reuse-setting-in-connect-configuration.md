# `pailfs_reuse` in the connect configuration fails the reader

**Found by** an independent tester (a model).

**Symptom.** `duckdb.connect("pailfs:...", config={"pailfs_reuse": False})` failed with "Could not convert string 'False' to INT8".

**Cause.** DuckDB stores a value that precedes the extension's load as text, and `GetValue<bool>` casts text to an integer.

**Fix.** The value is cast to `BOOLEAN`. The extension's other settings are text.

**Cost.** None.

**Test.** `test_reuse_setting_in_the_connect_configuration` in `tests/extension/test_host_statements.py`.
