# The simulation does not detect the mutation of a thinned restore point

**Found by** `scripts/test-mutations`.

**Symptom.** `thinned-restore-point-is-unprotected-at-once` passed 20,000 seeds, and the engine's tests.

**Cause.** A gap in the tests. Why the seeds miss it was not examined.

**Fix.** A unit test checks that condition. `scripts/test-mutations` runs only the simulation, and so can still report this mutation.

**Test.** `round_that_thins_a_restore_point_keeps_its_objects` in `crates/pailfs-engine/src/collector.rs`.
