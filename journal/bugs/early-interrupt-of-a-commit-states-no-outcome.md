# An early interrupt of a `COMMIT` stated no outcome

**Found by** an independent tester (a model), under load.

**Symptom.** An interrupted `COMMIT` failed with only `INTERRUPT Error: Interrupted!`. None of these was saved.

**Cause.** DuckDB checks for an interrupt while it executes the statement's plan, before the commit reaches the volume, whose code adds the outcome. It then aborts or rolls back the transaction.

**Fix.** If a statement ends with an interrupt while its transaction has uncommitted changes of a volume, its error ends with `the transaction was not saved`. That is true of every statement, so none has to be recognized as a `COMMIT`.
The error keeps its type.

**Measured.** Beside a thread that interrupted every 0.3 ms on average, 1,402 of 2,127 commits had the bare error. With the fix, none of 2,107 had, and the table agreed with every outcome.

**Not covered.** Python's `KeyboardInterrupt` is no error of DuckDB, and has no such text.

**Test.** `test_commit_that_is_interrupted_before_it_reaches_the_volume_states_its_outcome` in `tests/clients/test_cpp_api.py`. The C API lets it interrupt between the submission and the execution.
