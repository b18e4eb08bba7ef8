# Ctrl-C became "table does not exist"

**Found by** an independent tester (a model), on the Python package.

**Symptom.** In a loop of `INSERT INTO t FROM frame`, 18 of 20 SIGINTs ended as a `CatalogException`, and no
`KeyboardInterrupt` followed.

**Cause.** A SIGINT that a commit had deferred was delivered when the next query began. DuckDB's lookup of the Python
variable then consumed it.

**Fix.** It is delivered after the bind: 0 of 20.

**Cost.** None.

**Test.** `test_deferred_sigint_does_not_hide_a_python_variable` in `tests/e2e/test_python_process.py`.
