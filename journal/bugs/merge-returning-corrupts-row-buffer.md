# `MERGE ... RETURNING` returned wrong rows, or crashed

Found by an independent tester (a model), on the extension's writer. It needed three actions and several threads. The
fix in `fetched-rows-are-not-committed.md` had caused it, and it was never released.

**Cause.** The row buffer had no lock. A sink that is not parallel has one thread for each pipeline, and each action has
its own.

**Fix.** The buffer takes a lock.

**Cost.** None measured.

**Test.** `test_concurrent_actions_of_a_merge_return_all_their_rows` in `tests/extension/test_early_commits.py`, which
repeats the race 30 times.
