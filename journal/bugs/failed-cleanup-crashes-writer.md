# A failed cleanup crashed the writer after a commit by checkpoint

**Trigger:** a transaction overlaps another's `UPDATE`, and commits by checkpoint. The undo buffer of that `UPDATE` has been spilled, and
cannot be loaded at that moment. The commit succeeded, and the next statement ended with a segmentation fault.

**Cause:** `DuckTransactionManager::CleanupTransactions` ignores every error that is not fatal, and keeps the entry for a retry. A finished transaction's
checkpoint key normally keeps a checkpoint out until then, but `TryLockExclusively` has released it. The checkpoint freed the update segments, which the retry used.

**Fix:** each checkpoint first retries the cleanup, and fails if a commit up to the last destructive one is still queued. A commit by checkpoint then
fails and ends the writer, as it does when the checkpoint itself runs out of memory. An optional checkpoint is postponed. Later entries are no
reason to fail, since another thread can just have queued them.

**Failed attempt:** a lack of memory takes the same path, but the checkpoint must then succeed, which 500 random seeds never showed. A truncated spill file is deterministic.

**Cost:** not measured. A checkpoint takes two more locks.

**Test:** `tests/extension/test_failed_cleanup.py`.
