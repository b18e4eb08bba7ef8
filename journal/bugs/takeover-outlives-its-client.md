# A takeover outlived its client

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** A process was killed while its open was cut off from the store. Its daemon fenced the next writer once the partition
ended, and left none.

**Cause.** The fence ran in a task that no end of the session or the daemon cancelled.

**Fix.** Both now cancel it. A PUT in flight is conditional on the old manifest, so it cannot replace a later writer. A background
mount gets SIGTERM if its command is killed during the open.

**Cost.** None.

**Test.** `test_takeover_ends_with_its_client` in `tests/extension/test_takeover_faults.py`.
