# A passing lack of file descriptors ended the writer

**Finder:** an independent tester (a model), on the extension.

**Symptom:** After a parallel insert in a process without a free descriptor, every later commit failed.

**Cause:** The write needed another connection to the daemon, and any failed change ended the session, although nothing had been
sent.

**Fix:** Such a change waits for an idle connection or a descriptor, for up to 60 s.

**Cost:** Parallel writes take turns meanwhile.

**Test:** `test_writer_commits_at_the_descriptor_limit` in `tests/e2e/test_local_faults.py`.
