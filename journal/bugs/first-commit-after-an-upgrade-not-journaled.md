# The first commit after an upgrade could not be undone

Found by an independent tester (a model). After `pailfs upgrade`, or `retention --commit-window` from `0s`, beside a running writer, the next commit
recorded no predecessor. `--at-version` refused the version that it replaced, although `pailfs retention` showed a window of an hour.

**Cause.** A writer learns of new settings when its conditional PUT fails. It then repeated the prepared manifest with those settings, but without a journal.

**Fix.** The repeated manifest starts the journal with the head. No collector can have expired the head, because it is still the newest version.

**Test.** `test_commit_before_the_start_of_the_journal_is_listed` in `tests/e2e/test_commit_journal.py`, with a running writer.
