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

## A byte copy at the original URL

One whose own commits had passed the copied version was accepted once it was undecided, since nothing stored distinguished it from the original.

**Fix.** Each copy stores a receipt in its source's `lineage` object, before its own record. An undecided source must have it. That is the marker
which was rejected above, except that a copy which cannot write it says so in its record, and keeps the earlier rule.

**Rejected.** More writers in the manifest: each commit would carry them, and any number only moves the limit.

**Still open.** Without a receipt, as under `--no-lease`, the URL still decides. A receipt also survives if only the manifest is put back, which
a source without history, snapshots and leases then hides after 16 writers.

**Cost.** One GET and, if the source has changed, one PUT in the source for each copy.

**Tests.** Three more cases of the same test, and `test_repeat_accepts_the_original_after_many_writers`.

## The record of an earlier release

It names no version, so the first repeat accepted any byte copy.

**Fix.** That one repeat is refused if it would change a file, and the source's files were last modified before the target's. These are two
machines' wall clocks, so the original can be refused too, for example if its last commit overlapped that copy. Its next commit ends that.

**Rejected.** Refusing every such record: it would stop all scheduled backups at the upgrade, and teach their owners to add `--replace`.

**Still open.** A byte copy with a later commit of its own is accepted by that repeat. Nothing stored distinguishes it from the original.
`test_changed_byte_copy_does_not_revert_the_backup_of_an_earlier_release` is the expected failure.

**Test.** `test_older_byte_copy_does_not_revert_the_backup_of_an_earlier_release`.
