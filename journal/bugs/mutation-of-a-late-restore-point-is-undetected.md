# The mutation of a late restore point was not detected

**Found by** `scripts/test-mutations`.

**Symptom.** `fenced-writer-stores-a-restore-point` passed random seeds for 15 minutes. A longer run detected it at seed 17,348.

**Cause.** A gap in the tests. By the code, [the summary's deleted ranges](late-requests-recreate-a-restore-point.md) hide most such points: the
simulation's retention is at most 15 s, so the points before and after the late one have usually expired, and their merged range includes it.
The writer's check is still needed while the older point is kept, or if there is none.

**Fix.** A scenario builds that state directly, and a mutation can name the test that detects it. The random seeds are unchanged.

**Cost.** None in the product.

**Test.** `fenced_writer_completes_no_restore_point_that_lacks_objects`.
