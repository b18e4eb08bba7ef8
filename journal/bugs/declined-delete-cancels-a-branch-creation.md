# A declined `delete` cancelled the creation of a branch

**Found by** an independent tester (a model).

**Symptom.** `branch create` failed after the prompt of `delete` on its parent was answered with `n`.

**Cause.** The plan cancelled incomplete creations.

**Fix.** The deletion does that, directly before its tombstone.

**Cost.** None.

**Test.** `test_declined_deletion_cancels_no_creation`.
