# After `import polars`, Ctrl-C failed a saved commit

**Found by** an independent tester (a model), on the Python package.

**Symptom.** A saved commit raised an error, and Ctrl-C did not end one that an outage blocked.

**Cause.** Polars puts a C handler in front of Python's, and the extension observed only Python's own.

**Fix.** If Python has its default handler, the extension puts an observer in front of the first such `SA_SIGINFO` handler.
It does so only once, because a later handler can call that observer, which would form a cycle.

**Cost.** None.

**Test.** `test_sigint_ends_a_blocked_commit_after_the_import_of_polars` in `tests/e2e/test_python_process.py`.
