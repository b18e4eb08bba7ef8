# The segments of an accepted rollback made `repair` drop later commits

**Found by** an independent tester (a model).

**Symptom.** Under the previous release, an operator accepted a rollback, and a writer confirmed 20 more commits. This release refused the volume as rolled back, and `repair` advised the abandoned history, which lacks those commits.

**Cause.** A regression of the common list of rollback evidence. Every segment that was no ancestor of the manifest counted as evidence, and the one with the highest version replaced the manifest as the head of the journal.

**Fix.** A segment counts only if it can be a successor of the manifest, or of the newest restore point if the manifest is lost. Its key decides that unless its epoch is higher. Then its body decides, and an unreadable one counts.

**Wrong guess.** Preferring the later epoch is not enough: the abandoned history can have had more writers.

**Cost.** One GET for each later writer that has a segment.

**Test.** `segments_of_an_accepted_rollback_are_ignored`.
