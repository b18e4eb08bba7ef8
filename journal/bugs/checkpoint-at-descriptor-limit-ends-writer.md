# A checkpoint at the descriptor limit ended the writer

**Finder:** an independent tester (a model).

**Symptom:** the process had no free descriptor while eight connections committed. An automatic checkpoint ended the writer, where a local
file survived.

**Cause:** a call needs a connection to the daemon. Only writes and syncs waited for one, but a checkpoint also opens, reads and removes files.

**Fix:** every call of a writer's session waits for up to 60 s.

**Cost:** a writer's query at the limit waits for a connection, instead of failing at once.

**Test:** `test_writer_checkpoints_at_the_descriptor_limit` in `tests/e2e/test_local_faults.py`.
