# A reader of a deleted volume answered again in an outage

**Found by** an independent tester (a model).

**Symptom.** A reader's queries failed with `deleted or replaced`. Then an outage began, its daemon was killed, and it returned the deleted rows.

**Cause.** Only the daemon knew that the manifest was unusable. The reader withheld [its open version](active-reader-blocks-after-its-daemon-dies-in-an-outage.md) only after a denial of access.

**Fix.** The daemon reports an unusable manifest [as it reports a denial](revoked-reader-answers-after-its-refused-daemon-is-killed.md). These are the two states in which a running daemon has no outage.

**Test.** `test_outage_does_not_undo_the_deletion_of_the_volume` in `tests/extension/test_restarts_in_outages.py`.
