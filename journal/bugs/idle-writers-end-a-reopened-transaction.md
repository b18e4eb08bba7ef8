# Writers without a commit ended a transaction whose daemon was killed

**Found by** an independent tester (a model), on a SQL reader.

**Symptom.** After 17 writers had opened without a commit, a killed daemon ended a transaction with "the volume has been replaced".

**Cause.** A reopened snapshot must have the same author as before. The manifest records 16 writers, so the oldest of them stood in for an
earlier author, and that one changes with each open.

**Fix.** The daemon says whether the author is exact, and only exact ones are compared. The names, ids and sizes of the files are now compared too.

**Cost.** None.

**Test.** `test_transaction_continues_after_many_writers_without_a_commit` in `tests/extension/test_daemon_restarts.py`.
