# A saved commit was reported as fenced

Found by an independent tester (a model), on the extension's writer. Beside a takeover, a commit raised `FencedError`
although the new writer had it, so a retry applied it twice.

**Cause.** There were three. A commit by checkpoint reported the failed removal of the WAL, which follows its sync. A
paused client checked the session's failure before it read the waiting reply. After 17 takeovers the manifest no longer
records the old writer, and the engine took that for a lost write.

**Fix.** `SaveCommit` observes the sync of the WAL or of the header. If it succeeds, so does the commit. If it fails
with a fence, or never starts, the error says that the transaction was not saved; otherwise, that the outcome is
unknown. A request waits for its own reply from a fenced daemon. The engine returns `UnknownOutcome` if its record is
gone, and that is no `FencedError`.

**Cost.** None.

**Test.** `tests/extension/test_commit_outcomes.py`.
