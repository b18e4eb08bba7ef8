# A long `DELETE` beside a checkpoint blocked the whole writer

**Finder:** an independent tester (a model).

**Symptom:** `CREATE SEQUENCE` beside a running `DELETE` blocked every commit and query until that had ended. The status named no
blocker, and nothing cancelled it.

**Cause:** a `DELETE` has its table's shared lock, but no key of the checkpoint lock. So the checkpoint started, excluded all commits, and
waited for the table. No other holder of a table's lock lacks that key, except a commit, which no checkpoint overlaps.

**Fix:** each thread of a `DELETE`, or of a `MERGE` that deletes, takes a key before the table's lock. Its transaction is a blocker while
the statement runs.

**Rejected:** listing the holders of table locks as blockers. A `DELETE` can also start during a checkpoint that has not reached its table.
A key for the rest of the transaction would make an idle one block checkpoints, which it need not.

**Cost:** a `DELETE` waits for a running checkpoint before it executes, and not only at its commit. At the WAL's limit it can be cancelled,
and `CHECKPOINT` fails beside it after 2 s, as beside an `UPDATE`.

**Test:** `tests/extension/test_long_deletes.py`.
