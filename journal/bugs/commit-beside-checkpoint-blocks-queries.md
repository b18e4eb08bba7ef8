# A commit beside a checkpoint's upload blocked the writer's queries

**Trigger.** One connection commits rows while an automatic checkpoint is uploaded. Every new transaction of the writer then waited for the whole upload,
and through any outage in it. At `d80cbf3`, only the commit waited.

**Cause.** [Commits are applied during that upload](../background-checkpoints.md). A commit that expects no other retains no snapshot, and delays new
transactions until it is saved. That had been one round trip. Its group was also closed, so no further commit could join it.

**Fix.** A commit beside a checkpoint's sync always opens a shared group, so new transactions get the snapshot that precedes it.

**The same change made an interrupt end the writer.** The commit counted as blocked by the store after 1 s, which a large upload exceeds on a healthy one.
A checkpoint's sync now counts as a waiter of the group. The outcome is unknown, where `d80cbf3` rolled the commit back, and the writer continues.

**Test.** `tests/extension/test_background_checkpoints.py`, and the simulation of the commit path.
