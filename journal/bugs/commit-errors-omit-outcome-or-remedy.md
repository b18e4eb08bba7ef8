# Two errors of a commit did not say what to do

**Finder:** an independent tester (a model), and a run of the fault suite.

**Symptom and cause:** a commit's duplicate key did not say to repeat the transaction. A `COMMIT` on a writer that had already failed
repeated only that failure, since `guarded_writer.cpp` added the outcome only to the commit that ended the writer.

**Fix:** the first says `repeat this transaction`, and the second `the transaction was not saved`.

**Cost:** none.

**Tests:** `test_conflict_on_a_key_says_to_repeat_the_transaction` and
`test_commit_after_the_end_of_its_writer_says_that_it_was_not_saved`, in `tests/extension/`.
