# Overlapping copies reverted the target

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** A slow `copy` published an older version over that of a later one. A late PUT of the copy record made every repeat refuse.

**Cause.** The source's version was chosen before the takeover of the target, and the record's PUT was unconditional.

**Fix.** A copy chooses the source's newest version after the takeover, when every earlier copy is fenced. The record's PUT is
conditional, and waits through an outage for as long as the uploads do.

**Rejected.** Storing the source's version in the record: the slow copy could then only fail, and `b5c6ab1` would drop the field.

**Cost.** One more read of the source's manifest.

**Test.** `tests/e2e/test_copy_safety.py`.
