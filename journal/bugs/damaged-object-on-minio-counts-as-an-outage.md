# An object that is damaged on MinIO's drives counts as an outage (open)

**Found by** an independent tester (a model), with one flipped bit on a real MinIO.

**Symptom.** For the manifest, a lease or a named snapshot, writers, `repair` and `restore` fail with "the store is unreachable". For a log object, `verify`, `repair` and a repeated `copy` into that volume do so after 5 minutes.
Each error has the key. The commands work once the store's tools have deleted the object.

**Cause.** MinIO answers 503 `SlowDownRead`, or ends the download early. It answers alike while too many of that object's drives are offline.

**Why it stays.** No fix was attempted. [The records that `repair` deletes](unreadable-record-blocks-writers.md) hold no data, and a writer stores them again.
The manifest, a snapshot and a log object can each be the only copy of a commit, and a lease can be a running reader's. A command that gave one up while drives are offline, or advised a `restore`, would turn a wait into a loss.

**Test.** `test_repair_names_an_object_that_is_damaged_on_the_drives` is the expected failure.
