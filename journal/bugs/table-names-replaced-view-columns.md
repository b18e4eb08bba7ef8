# `get_table_names` replaced the columns of a view

**Found by** an independent tester (a model), on the extension.

**Symptom.** After that call on one cursor, `information_schema.columns` listed a placeholder column on all others. A local
file behaves alike.

**Cause.** DuckDB stores each binding of a view in the shared catalog entry, also one over placeholder tables.

**Fix.** A lookup outside a query gets a private copy of the view.

**Cost.** Binding a relation copies each view that it uses; unmeasured.

**Test.** `test_get_table_names_keeps_the_columns_of_a_view` in `tests/extension/test_connection_isolation.py`.
