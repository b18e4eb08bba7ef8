# `export` overflowed its stack

**Found by** `tests/e2e/test_packaging.py`, which was then changed to build with some optimization, and by an independent tester (a model).

**Symptom.** An unoptimized `pailfs export` aborted with a stack overflow at the default of 8 MiB. In a release build, `export` and `copy` aborted
under `ulimit -s 1024`. The optimization also hid that the unoptimized daemon overflowed a worker thread's 2 MiB [again](unoptimized-daemon-overflows-its-stack.md).

**Cause.** `run_session` contained the futures of a writer's open, work and close inline, 215 KB together. Each enclosing `async` function has copies of
such a future in its stack frame, and `main` had those of all commands.

**Fix.** Each command's future is boxed, and so are the three parts of a session, a transfer's commit, and the last maintenance of a close. The runtime's
threads have 8 MiB of stack, like the main thread.

**Wrong guess.** Boxing the commands, `work` and `close` left a frame of 565 KB. `open` is an argument, so only its caller can box it.

**Cost.** A few allocations for each command, and 6 MiB more address space for each thread of the runtime; unmeasured. Clippy's `large_futures` is not
enabled, because it reports over 70 calls.

**Test.** `tests/e2e/test_stack_size.py`, and `test_packaging.py`, which builds without optimization again.
