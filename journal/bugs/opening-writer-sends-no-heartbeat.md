# An opening writer sends no heartbeat (open)

**Found by** an independent tester (a model), as a lead. No fix has been built.

**Symptom.** If the store delays a new writer's check for a rollback beyond the timeout of 6 s, `import` fences that writer instead of refusing.
It has made no commit yet.

**Cause.** `acquire_epoch` repeats the check after its manifest has landed, and the heartbeats start when it returns. Starting them earlier
would write to a volume that may have been rolled back.

**Test.** `test_import_refuses_a_writer_that_checks_for_a_rollback`, an expected failure.
