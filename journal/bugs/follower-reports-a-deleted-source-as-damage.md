# A follower reported a deleted source as damage

**Finder:** the simulation, with seed 4294967307 of `replica_equals_its_source_through_faults`, after a change of the probe had changed its schedule.

**Symptom:** a paused follower resumed in the middle of a copy, after its source had been deleted. It ended with "object ... is damaged: it is missing from the bucket".

**Cause:** a delete removes objects despite a valid lease, and the follower attributed a missing object only to an expired one.

**Fix:** after a missing object, the follower reads the source's manifest, whose error takes precedence.

**Cost:** one request before that error.

**Test:** that seed, which failed without the fix and passed with it. Another change of the schedule can take it past this case.
