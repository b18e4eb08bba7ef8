# A commit beside a checkpoint's upload blocked the writer's queries

**Trigger.** One connection commits rows while an automatic checkpoint is uploaded. Every new transaction of the writer then waited for the whole upload,
and through any outage in it. At `d80cbf3`, only the commit waited.

**Cause.** [Commits are applied during that upload](../background-checkpoints.md). A commit that expects no other retains no snapshot, and delays new
transactions until it is saved. That had been one round trip. Its group was also closed, so no further commit could join it.

**Fix.** A commit beside a checkpoint's sync always opens a shared group, so new transactions get the snapshot that precedes it.

**Test.** `test_commit_is_applied_during_the_upload_of_a_checkpoint_and_saved_after_it` in `tests/extension/test_background_checkpoints.py`, and the
simulation of the commit path.
