# A copy from a diverged source reverted the backup

**Found by** an independent tester (a model), on the commands, as a lead.

**Symptom.** A repeated `copy` exited with 0, and replaced its target with a version that lacked copied commits. The source was an older or
diverged byte copy of the volume, or had a rollback that [no readable record showed](unreadable-record-hides-a-rollback.md).

**Cause.** The target's record identified the source only by its volume id, which both cases keep.

**Fix.** The record also has the copied version, with its epoch and its writer. Without `--replace`, the source's newest version must continue
from it. A volume that was moved by copying its objects still does, which a comparison of URLs would have refused.

**Limits.** `--snapshot` and `--at` choose an earlier version on purpose, and are not checked. Neither is the record of an earlier release.
After 16 further writers of the source, only the version numbers are compared.

**Cost.** One optional field, which earlier releases skip. One more GET of the manifest before a refusal, or after an overlapping copy.

**Test.** `test_repeat_refuses_a_source_without_the_copied_version`.

Another tester (a model) found that a manifest which `repair` has rebuilt continued from any version.
[A later fix](copy-from-an-unproven-source-reverts-the-backup.md) covers that, and narrows the limits.

**Still open,** from that tester, in `tests/known_issues/test_copy_sources.py`. An interrupted copy leaves its unpublished version in the
record, so a byte copy of the target's version is refused. That refusal is new. No fix was attempted.
