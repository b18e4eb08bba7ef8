# The manual's branch example deleted the ingest's commits

Found by an independent tester (a model). The page said to send the ingest to the branch during the audit. If the audit or the publish then failed, the example deleted the branch, and those commits with it.

**Cause.** It called `delete_branch` in a `finally` block.

**Fix.** The example deletes the branch only after the publish, and the page says to stop the ingest before that.

**Cost.** A failed audit leaves the branch for the operator.

**Test.** `test_manual_example_keeps_the_branch_after_a_failed_audit`.
