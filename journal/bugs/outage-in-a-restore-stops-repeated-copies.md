# An outage during a restore stopped every repeated copy

**Found by** an independent tester (a model).

**Symptom.** `restore` waited through an outage of 25 s. Each later `copy` then said that the last copied version was damaged.

**Cause.** A dropped chunk that took 20 s, or any error of the store, was recorded as a loss.

**Fix.** `Volume::isolate_object_failure` reads the manifest every 2 s while a read is pending. The object counts as failed only after ten consecutive answers, or if it fails while the manifest is readable.

**Cost.** One GET every 2 s during a slow read.

**Test.** `restore_records_no_outage_as_a_loss` and `restore_records_each_failure_of_an_object_as_a_loss`.
