# A standby failed at the promotion that followed a drill

Found by an independent tester (a model). A standby waited while a drill was undone, and failed at the next promotion with "deleted or replaced".

**Cause.** Its daemon follows the volume as a reader, which stops for good at a lower visible version. Only the trial open after the wait reported that.

**Fix.** The standby replaces its reader when a follower has replaced the series. It has answered no query, so the lower version contradicts nothing. A rollback or a deletion still ends it.

**Cost.** None.

**Test.** `test_standby_opens_after_an_undone_drill`.
