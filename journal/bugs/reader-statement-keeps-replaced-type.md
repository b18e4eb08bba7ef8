# A reader's prepared statement kept a replaced type

Found by an independent tester (a model), on a reader. A statement that named an enum and no table returned the old
values without a time limit.

**Cause.** DuckDB registers no catalog for a type. Only the writer forced a new binding.

**Fix.** Replicas and the proxy record such lookups too. The first attempt changed only the proxy. It passed the
original script, and failed after `USE`, where the earlier lookup of a function had already bound the name to the
replica.

**Cost.** Such a statement is bound at each execution.

**Test.** `test_prepared_statement_of_a_reader_follows_a_type_and_a_macro` in
`tests/extension/test_stored_definitions.py`.
