# A repeated erasure deletes the only copy

**Found by** an independent tester (a model).

**Symptom.** Repeating the manual's `delete && copy && delete` line, after its last command had failed or succeeded, left no volume with the data.

**Cause.** The line deleted the old volume without a check that the rewritten one still existed.

**Fix.** It starts with `pailfs verify` of the rewritten volume.

**Cost.** One more read of that volume.

**Test.** `test_recipe_erases_the_file_the_history_and_the_cache` in `tests/e2e/test_erasure.py` runs the line twice.
