# A child that was forked during a commit ignored SIGINT

**Found by** an independent tester (a model).

**Symptom.** Another thread forked while the main thread committed, as `multiprocessing.Pool` does when it replaces a worker. That child ignored every SIGINT.

**Cause.** It inherited the flag that defers a SIGINT until the commit's end, and had no commit that would clear it.

**Fix.** That flag, and the one of a deferred SIGINT, hold the id of the process that has set them.

**Cost.** None.

**Test.** `test_child_that_is_forked_during_a_commit_gets_its_sigint` in `tests/extension/test_process_state.py`.
