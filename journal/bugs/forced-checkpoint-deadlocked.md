# `FORCE CHECKPOINT` deadlocked with `SET threads`

**Found by** a model, by reading. It then reproduced within ten rounds, and also on a local file.

**Symptom.** No statement of the instance ended until the checkpoint was interrupted.

**Cause.** The checkpoint waited for a transaction on a thread of DuckDB's pool. After `SET threads`, the end of each statement
waits for all those threads, and so did that transaction's `COMMIT`.

**Fix.** A writer's `FORCE CHECKPOINT` runs on its client's thread, when its tasks are scheduled. A plain `CHECKPOINT` gives up after 2 s.

**Cost.** A client's call that only submits the statement now blocks until the checkpoint ends.

**Test.** `test_forced_checkpoint_ends_beside_a_change_of_the_thread_count` in `tests/extension/test_writer_deadlocks.py`.
