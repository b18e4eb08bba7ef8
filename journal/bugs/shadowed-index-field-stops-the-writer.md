# A writer could not attach beside an index on a shadowed field

**Trigger.** Stock DuckDB creates an index on `event.id`, a field of a struct column that has its table's name, and then adds a column `id`.
A writer's `ATTACH` of that file failed with an internal error, so the index could not be dropped. A mount killed the client at its checkpoint.

**Cause.** It was a regression of the verification of plain indexes. The expression now resolves to a column of another type, and its evaluation throws an internal error.

**Fix.** That error disables the index, as any other error of its expression does. The cost was not measured: only the error path changed.

**Test.** `test_writer_can_drop_an_index_whose_field_is_shadowed_by_a_column` in `tests/extension/test_foreign_indexes.py`.
