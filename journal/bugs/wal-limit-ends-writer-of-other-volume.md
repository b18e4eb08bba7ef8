# One volume's WAL limit ended the writer of another

**Finder:** an independent tester (a model).

**Symptom:** a `COMMIT` on one volume waited for the store. Its transaction had read a second volume, whose WAL limit cancelled it. That
ended the first writer, and the status called the saved transaction cancelled. Two large commits that had each read the other's volume
blocked both for 60 s.

**Cause:** DuckDB ends a transaction's databases one after another, so it still blocked the second volume's checkpoint. A cancellation
interrupts the whole connection.

**Fix:** before a transaction commits or rolls back on one writer, it ends on those that it has only read. It also starts no automatic
checkpoint there.

**Rejected:** exempting a committing transaction from cancellation. The second volume's commits would then wait for the first one's store.

**Not covered (by reading):** a `CHECKPOINT` of one volume, inside a transaction that has read another, can still be cancelled while it is blocked.

**Test:** `test_commit_that_waits_for_the_store_blocks_no_volume_that_it_has_read` in `tests/extension/test_other_volumes.py`.
`test_commits_on_two_volumes_do_not_wait_for_each_other_forever` expected a refusal, and now expects both commits.
