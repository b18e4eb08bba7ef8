# An unreadable record blocks writers (open)

**Found by** an independent tester (a model), on MinIO. No fix has been built.

**Symptom.** After damage of `history-summary` or `owner` on MinIO's disk, writers, `repair` and `gc` fail after 60 s, and name that key.
`b5c6ab1` reads neither.

**Cause.** MinIO answers 503 for such an object, as it does to throttle. Both records show rollbacks, so ignoring that reply would skip the
check whenever the store is busy. Deleting the object ends the fault.

**Test.** `tests/known_issues/test_commands.py`.
