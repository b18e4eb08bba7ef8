# A throttled default reader delayed each query of another volume

**Found by** an independent tester (a model), as a regression of [this fix](outdated-reader-is-skipped-in-search-path.md).

**Symptom.** Each query of a healthy volume that followed 15 s without a query took 2 s, for as long as the default reader's store was throttled.

**Cause.** An idle reader does not poll, so it could not know whether the fault had ended, and the next statement waited again.

**Fix.** After a failed wait, the reader stays active until it has caught up, or for its `dormancy_timeout`. No statement waits meanwhile.

**Rejected.** Skipping an idle reader whose last wait has failed. The first statement would miss a new name, however long after the fault it came.

**Cost.** Such a reader polls at the active rate during the fault. The first statement of a fault still waits 2 s.

**Test.** `test_idle_default_reader_catches_up_after_a_failed_wait`.
