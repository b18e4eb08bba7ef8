# A commit that was interrupted in the queue stated no outcome

**Found by** an independent tester (a model).

**Symptom.** A `COMMIT` waited behind a blocked one, and was interrupted. Its error said neither `not saved` nor `unknown`.

**Cause.** The outcome was appended only if the writer had ended, or the outcome was unknown. Conflicts and refusals lacked it too.

**Fix.** Every error that the commit of a transaction with changes returns now has its outcome. An exception gets none while the writer works, because it could follow a saved commit.

**Test.** The two tests `..._says_that_it_is_not_saved` in `tests/extension/test_fault_commits.py`.

**Regression,** found by another independent tester (a model). `EXECUTE add_row(nextval('b.ids'))` changes two volumes, which DuckDB commits in turn. An interrupt or a fence failed
the second after the first had saved the rows, and the error said `not saved`. The volume with the rows now commits last. If the rows are in a local database that has committed, the
error never says `not saved`. The test is `test_commit_with_a_sequence_of_another_volume_states_its_true_outcome`.
