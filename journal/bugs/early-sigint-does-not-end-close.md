# A SIGINT at the start of a blocked `close` was lost

**Finder:** an independent tester (a model).

**Symptom:** Ctrl-C within a millisecond of the start of a `close` that waited for a blocked checkpoint had no effect. On a loaded
machine, so had one after 0.2 s.

**Cause:** a wait took a SIGINT for its own only if that was younger than the wait. The wait for a background task also counted its
duration in steps of 20 ms, and so fell behind the clock. It seemed to have begun ever later, until it was younger than the signal.

**Fix:** the waits measure their duration, and the wait for a task stays interrupted once it is. For an older SIGINT, a blocked call asks
Python whether its handler is still pending, with `PyOS_InterruptOccurred`, and sets it again.

**Rejected:** a tolerance of some milliseconds before the wait. It would cancel the `close` in an `except KeyboardInterrupt` block.

**Cost:** a call that has been blocked for a second takes the GIL if the process has had a SIGINT that it has not checked.

**Test:** `test_sigint_that_precedes_the_wait_of_a_close_ends_it` in `tests/extension/test_background_checkpoints.py`.
