# An interrupt of a bulk `INSERT` ended the writer

Found by an independent tester (a model), on the extension's writer. It happened if a slow store had blocked one of the
statement's block writes for 1 s.

**Cause.** Every abandoned write ended the session, because it could land after a later write of the same block.

**Fix.** The session keeps the connection of an interrupted block write, and each later change waits for its reply.
Appends, syncs and the writes of a commit still end the writer.

**Cost.** One more system call for each write; unmeasured.

**Test.** `test_interrupted_block_write_fails_only_its_statement` in `tests/extension/test_writer_waits.py`.
