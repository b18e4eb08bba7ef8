# A forked child destroyed its parent's connections and instances

**Found by** an independent tester (a model), and by intermittent failures of `test_fork_during_a_replay`.

**Symptoms.** A child hung inside `os.fork()` if another thread kept a cursor in `threading.local`. The child of a plain
`ATTACH` crashed at `close()` or at its exit.

**Cause.** CPython drops the other threads' locals before it runs the fork handlers, so the connection's destructor waited
for tasks of the parent's threads. An instance's destructor joins threads that the child lacks. A blocked replay holds a
reference to the instance, which hides that crash. The test waits only for a blocked GET, so it probably failed when it
forked before the replay; 36 runs did not repeat that, but a fork of an idle reader crashed every time.

**Fix.** The package holds all of its connections across a fork. The extension's fork handler takes a reference to each
instance with a volume, and never releases it.

**Cost.** A child cannot free an inherited instance's memory.

**Tests.** `test_fork_keeps_the_cursor_of_another_threads_local_storage` in `tests/e2e/test_python_process.py`, and
`test_forked_child_of_an_idle_attachment_exits_normally` in `tests/extension/test_process_state.py`.
