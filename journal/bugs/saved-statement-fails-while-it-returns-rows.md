# A saved statement fails while it returns its rows

**Found by** an independent tester (a model), in two forms.

**Symptom.** An autocommit `INSERT ... RETURNING` was saved, and `execute` then raised "Query interrupted" after Ctrl-C (5 of 17), or a plain `OutOfMemoryException`. A retry duplicated its rows.

**Cause.** Such a statement commits before its first row. SIGINT was deferred only during the commit, and Python looks for signals while it waits for the rows. Nothing marked a later error as that of a saved statement.

**Fix.** Until that query ends, a SIGINT reaches Python 250 ms late, as one during a commit does. Any later error of the query starts with "the statement was saved".
A lack of memory can fail any operator of the result, so that error cannot be removed.

A second tester found that a SIGINT between the call of `execute` and the query's start had the same effect. The statement now asks Python for a pending one before it commits.

**Limit.** Ctrl-C still interrupts a call that needs more than those 250 ms for the result, and one that fetches it after the query has ended.
That is the behavior of DuckDB's Python client. Without the extension, on a local file, a SIGINT 50 ms into the `fetchall()` of 3,000,000 returned rows raised a bare
`KeyboardInterrupt` or "Query interrupted" in 6 of 6 runs, and the rows were committed each time. The client creates that exception itself, after the extension's last hook has run.

**Cost.** Such a statement starts a thread, if Python's main thread runs it.

**Test.** The last three tests of `tests/extension/test_early_commits.py`. The tester's program had no such error in 410 interrupts.

`test_ctrl_c_during_a_fetch_says_that_the_rows_are_saved` is the expected failure of the limit.
