# An open transaction on the writer stopped all readers

**Finder:** an independent tester (a model), on the extension.

**Trigger:** one connection of the writer stays in a transaction, or runs a long query, while others commit updates.

**Cause:** the automatic checkpoint was postponed without limit, and each replica holds the WAL's index entries in memory.

**Fix:** a commit that would exceed [the WAL's limit](../wal-limit.md) needs a checkpoint, and cancels the transactions that keep blocking it.
That file has the options, the failed first limit and the cost.

**Test:** `tests/extension/test_wal_limit.py`.
