# A `Writer` closed before the program's exit handlers

**Found by** an independent tester (a model), on the Python package.

**Symptom.** A buffering log handler, or an `atexit` function that was registered before the open, could not write its last
rows, and the exit code was 0.

**Cause.** `atexit` runs handlers in reverse order, so the package's close preceded them.

**Fix.** The close runs in the destructor of a handler's argument. CPython releases those after the last handler, and before
it finalizes modules.

**Cost.** It depends on that order in CPython, and was tested on 3.11. Without the close, no commit is lost.

**Test.** `test_exit_handlers_can_write_before_the_writer_closes` in `tests/e2e/test_python_process.py`.
