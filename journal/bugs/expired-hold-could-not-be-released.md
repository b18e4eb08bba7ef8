# An expired hold could not be released

**Found by** an independent tester (a model), on the extension.

**Symptom.** If the volume was the default database, every query of the connection failed for good, including
`pailfs_release_snapshot`.

**Cause.** The lookup of the function's name searched the volume's catalog, which pins the held version.

**Fix.** In a select list, the three functions that change a hold are qualified with `system.main` before the bind.

**Cost.** None.

**Test.** `test_release_of_a_hold_needs_no_snapshot` in `tests/extension/test_connection_isolation.py`.
