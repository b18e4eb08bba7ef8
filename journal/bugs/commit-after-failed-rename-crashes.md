# A commit after a failed rename crashed the writer

Found by an independent tester (a model), on the extension's writer. With `SYNTACTIC_ERRORS_DO_NOT_INVALIDATE`, a
transaction inserted rows, failed to rename their table, and committed.

**Cause.** DuckDB points the rows at the table's new version, and then destroys that version.

**Fix.** `RestoreStorage` resets the pointer after a failed `ALTER`.

**Cost.** None.

**Test.** `test_rows_commit_after_a_failed_rename_of_their_table` in `tests/extension/test_shared_table_state.py`.
