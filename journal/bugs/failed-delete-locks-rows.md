# A `DELETE` that ran out of memory left rows locked

Found by an independent tester (a model), on the extension's writer. With enough memory, the same statement then failed
with a conflict, until the writer was reopened.

**Cause.** DuckDB marks a vector's rows before it allocates their undo entry.

**Fix.** After such an error, the rollback searches the loaded row groups for marks with the transaction's id, and
removes them.

**Cost.** One pass over the loaded row groups after a memory or I/O error; unmeasured.

**Test.** `test_delete_succeeds_after_it_has_run_out_of_memory` in `tests/extension/test_shared_table_state.py`.
