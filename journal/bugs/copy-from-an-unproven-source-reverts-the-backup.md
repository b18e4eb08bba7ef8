# A copy from a source of unknown ancestry reverted the backup

**Found by** an independent tester (a model), on the commands.

**Symptom.** Despite [an earlier fix](copy-from-a-diverged-source-reverts-the-backup.md), a repeated `copy` from an older byte copy of its
source exited with 0 and reverted the target: after that byte copy's `repair` or 16 further writers, or with `--snapshot` or `--at`.

**Cause.** A manifest that no longer recorded the copied version's writer counted as its successor. A selected version was not checked.

**Fix.** Whichever version is selected, the source must have had the last copied commit. Its manifest decides that, or else its oldest restore
point since that commit. A rebuilt manifest's epoch also bounds the version from which it was rebuilt. If nothing decides, only the last
copy's URL and endpoint are accepted. The record now names the commit instead of the copied version, which no restore point need have.

**Rejected.**

- Refusing every undecided source: without history, that includes the original after 16 writers.
- A marker in the source: `copy --no-lease` may write nothing there.
- Comparing modification times: `repair` renews them, and a commit during the last copy is older than the target's files.

**Cost.** One optional field. After 16 writers or a lost manifest, one listing and two GETs. An undecided source that has moved, or
whose endpoint has another name, needs `--replace` once. So does an older version of a source whose manifest is lost or rolled back.

**Test.** `test_older_byte_copy_does_not_revert_the_backup`, and the tests of accepted sources after it.

**Still open,** in `tests/known_issues/test_copy_sources.py`. In both cases, nothing that is stored distinguishes the byte copy from the original.

- A byte copy that replaces the original at its URL, and whose own commits pass the copied version, is accepted once it is undecided.
- The record of `b5c6ab1` names no version, so the first repeat after it accepts any byte copy.
