# The cancellation of an idle result deadlocked

**Found by** an independent tester (a model), on the extension.

**Symptom.** One cursor's rows passed through a Python generator into a query on another. When that result was cancelled, an
`ALTER` never returned, or a reader never advanced again.

**Cause.** The extension locked all idle connections, and then waited for the tasks of one. A task was inside the generator,
and waited for the other connection.

**Fix.** It locks one connection at a time, and never waits. It takes the query's tasks from the queue, and cancels the query
only if those and the blocked ones are all of its tasks. Otherwise it puts them back.

**Cost.** A result is not cancelled while a task of it runs. A schema change can then be refused with `commit blocked`.

**Test.** `test_reader_does_not_wait_for_a_task_of_an_idle_result` in `tests/extension/test_idle_results.py`.
