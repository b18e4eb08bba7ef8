# A commit that was interrupted in the queue stated no outcome

**Found by** an independent tester (a model).

**Symptom.** A `COMMIT` waited behind a blocked one, and was interrupted. Its error said neither `not saved` nor `unknown`.

**Cause.** The outcome was appended only if the writer had ended, or the outcome was unknown. Conflicts and refusals lacked it too.

**Fix.** Every error that the commit of a transaction with changes returns now has its outcome. An exception gets none while the writer works, because it could follow a saved commit.

**Test.** The two tests `..._says_that_it_is_not_saved` in `tests/extension/test_fault_commits.py`.
