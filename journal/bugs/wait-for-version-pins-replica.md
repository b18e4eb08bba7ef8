# `pailfs_wait_for_version` ended another connection's transaction

**Finder:** an independent tester (a model), on the core.

**Symptom:** with `max_replicas=2`, a wait took 5 s, and the only open transaction then failed with `snapshot expired`.

**Cause:** the lookup of the function's name pinned the default database's replica, which therefore could not advance.

**Fix:** `QualifyHoldFunctions` qualifies this function too. No attempt failed.

**Cost:** none known. A call inside another expression, or beside another function, still pins the replica.

**Test:** `test_wait_for_a_version_pins_no_replica`.
