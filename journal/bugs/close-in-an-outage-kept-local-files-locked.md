# `close()` in an outage kept local files locked

**Found by** an independent tester (a model), on the extension.

**Symptom.** An instance with a reader and a local database kept that file's lock after `close()`, until the store answered.

**Cause.** The reader's background thread holds the instance during an advance, and DuckDB has no hook for the close of the
host's last reference.

**Fix.** The background threads count their references. A wait of theirs ends after 1 s if those are the only ones.

**Cost.** The lock can still outlast `close()` by that second, or by a replay that is not blocked.

**Test.** `test_close_during_a_blocked_replay_unlocks_local_files` in `tests/extension/test_process_state.py`.
