# A commit that ran out of memory was saved in part

Found by an independent tester (a model), on the extension's writer. A transaction had an `UPDATE` and a bulk `INSERT`.
Another connection exhausted the memory during its `COMMIT`, which failed. After a clean close, readers had the updated
values and none of the inserted rows.

**Cause.** DuckDB reloads the undo buffer after the sync of the bulk blocks, outside any handler. The exception left the
transaction neither committed nor rolled back. Only fatal errors ended the writer, so the closing checkpoint saved the
updates.

**Fix.** `ApplyCommit` and `ApplyRollback` end the writer on every error inside DuckDB's commit or rollback, except a
conflict that DuckDB has reverted. They do so before the commit permit is released, and keep the host's instance valid.
Trusting DuckDB's revert after a returned error was rejected: it fails if the transaction has replaced a key.

**Cost.** Lack of memory inside a commit now always ends the writer, which must be opened again. The error says that
nothing was saved.

**Test.** `test_commit_that_runs_out_of_memory_saves_nothing` and `test_failure_inside_a_commit_ends_only_the_writer` in
`tests/extension/test_commit_outcomes.py`.
