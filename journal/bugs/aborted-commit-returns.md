# The commit of an aborted transaction returned

**Finder:** a lead from SQLAlchemy's `commit()`, reproduced by the author (a model) with DuckDB's Python client. A local file does the
same.

**Symptom:** a program caught a constraint error and committed. The commit returned, and the earlier statements were lost.

**Cause:** each error aborts the transaction, and DuckDB runs the `COMMIT` of an aborted one as a `ROLLBACK`.

**Fix:** `commit_statement.cpp` rolls back, and then fails with `not saved` if the transaction has written to a volume. No attempt
failed.

**Cost:** the commit also fails if the failed statement was the only write. `Connection::Commit` of DuckDB's C++ API plans no statement,
so it needed [another fix](aborted-cpp-commit-returns.md).

**Test:** `test_commit_of_an_aborted_transaction_fails_and_ends_it`.
