# The commit before the journal's start was not listed

Found by an independent tester (a model). After `pailfs upgrade`, in a new branch, or after a commit window of `0s`, `history --commits` omitted the
version before the first commit. The manual's steps could therefore not undo that commit, although `--at-version` could read the version.

**Cause.** The list had only the manifests with a commit time, and a commit that precedes the journal has none.

**Fix.** The list has that commit with an unknown time: `null` in JSON, and `None` in Python. The time of the takeover was rejected as a substitute, because
it is not the commit's, and a wrong clock would let `--at` select the commit for a time before it.

**Test.** `test_commit_before_the_start_of_the_journal_is_listed` in `tests/e2e/test_commit_journal.py`.
