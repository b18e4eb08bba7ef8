# A failed commit reports saved temporary rows as not saved (open)

**Found by** an independent tester (a model).

**Symptom.** A transaction runs `EXECUTE add_row(nextval('db.ids'))` into a temporary table, and commits after the writer of `db` was fenced. The error says `the transaction was not saved`, but the temporary table keeps the row.

**Cause.** From the source: `HasCommittedOtherDatabase` uses `MetaTransaction::ModifiedDatabase`, which DuckDB does not set for the temporary database.

**Fix.** None was attempted. The state `COMMITTED` of the temporary database does not tell whether it had changes, so it could report lost rows as committed.

**Test.** The expected failure `test_failed_commit_with_temporary_rows_and_a_sequence_states_its_true_outcome` in `tests/known_issues/test_transaction_outcomes.py`.
