# A copy refused an unmodified target

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** `copy` reported a changed target, and advised `--replace`, if another copy had ended while it started, or if `repair` had replaced
the target's lost manifest.

**Cause.** It read the record of the last copy once, before the manifest. And a repair raises the revisions that the record's digests cover.

**Fix.** After a refusal, it reads the record again, and repeats the whole check if that has changed.

The refusal after a repair has [a later fix](copy-refuses-a-repaired-target.md).

**Cost.** One GET before a refusal.

**Test.** `test_copy_accepts_the_result_of_an_overlapping_one`.
