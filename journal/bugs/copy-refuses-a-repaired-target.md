# `copy` refused a repaired target

**Found by** an independent tester (a model), on the commands.

**Symptom.** After `repair` had rebuilt a backup's manifest, the next `copy` reported that the target had been changed.

**Cause.** The rebuilt manifest raises each file's revision, which the digest in the record of the last copy covers.

**Fix.** If the record has the digest of the version that `repair` rebuilds, `repair` adds that of the result. Keeping the revisions would be
unsafe, since a lost version can have used the next ones. A `repair` that is killed between its two PUTs still causes the refusal.

**Cost.** One GET for each rebuilt manifest, and one conditional PUT in a copy's target.

**Test.** `test_repair_keeps_whether_a_target_is_an_unmodified_copy`.
