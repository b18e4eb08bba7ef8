# `Reader.execute` repeats a committed statement

**Found by** an independent tester (a model).

**Symptom.** A script inserted into a local table and then queried the volume. After a killed daemon and an outage, the row was there twice, without an error.

**Cause.** The retry ran the whole text again, whatever had committed.

**Fix.** It runs only if every statement before the last is a `SET`. Otherwise the first error is raised.

**Cost.** Other scripts are not retried.

**Test.** `test_execute_repeats_no_statement_that_has_committed` in `tests/e2e/test_python_reader_safety.py`.
