# `Connection::Commit` returned for an aborted transaction

**Finder:** the author (a model), from DuckDB's source, and then with a C++ client of the Python package's library.

**Symptom:** after a failed statement, `Connection::Commit` of DuckDB's C++ API returned, and the earlier statements were lost. The C API
has no commit function, and Python and ADBC send `COMMIT`, which [already failed](aborted-commit-returns.md).

**Cause:** that method plans no statement, and rolls an aborted transaction back.

**Fix:** the rollback of an aborted transaction that has written to a volume throws `not saved` if `Connection::Commit` is on the call
stack. DuckDB first completes the rollback, and notifies its other observers. No attempt failed.

**Cost:** each such rollback reads the call stack.

**Without symbols:** a program that links DuckDB statically need not export that method, and no hook's arguments differ from those of
`Connection::Rollback`. But the method's `TransactionInfo` is still on the stack. The hook's `error` is a local variable two frames below it,
so the unwinder gives that frame's bounds, and the object is recognized by its virtual table. Only that frame is searched, since others can
hold a stale object. The test hides the symbol in the Python package's library.
A stripped static program was checked once, with the same cases: its own code and DuckDB's `src/main` at `-O2`, and no link-time optimization.

**Open:** link-time optimization can inline both methods into one function. A frame that has both objects counts as a rollback, so that
no `Rollback` throws. Three designs were read and rejected:

- Failing both methods there would make the usual `catch` block with `Rollback` throw.
- Keeping the transaction valid, to refuse its commit later, needs a hook after `ValidChecker::Invalidate`, and DuckDB has none.
- `is_connected` makes `Commit` send a statement, but also sends every other statement to a remote catalog.

**Test:** `test_only_the_commit_of_aborted_changes_of_a_volume_fails`.

`tests/known_issues/test_cpp_api.py` has the expected failure, with both methods inlined by hand.
