# A copy dropped a commit that its source had lost

**Found by** an independent tester (a model), on the commands.

**Symptom.** A source lost its manifest before any restore point had the last copied commit. After the `restore` that `repair` advises, a
repeated `copy` exited with 0, and removed that commit from the only volume that had it.

**Cause.** A lease or the owner record still showed the commit's version, so the new manifest's epoch
[did not reveal the loss](copy-from-an-unproven-source-reverts-the-backup.md).

**Fix.** After a lost manifest, the copy is refused unless a readable restore point or a named snapshot has that commit. If a stored version
had it, the user has chosen to restore another, and the copy follows.

**Failed attempt.** The first version refused only if two of the newest 16 restore points skipped that commit. Another tester (a model) emptied
the backup of a source without history, and of one whose point was corrupt. A third found that the second version refused a source whose
oldest point was over 16 writers after the commit; any point between the commit and the loss now counts.

**Cost.** One read of the named snapshots before that refusal. A `repair` that has lost nothing needs one `--replace` too, if the history is
off or has expired. So does the restore of a snapshot that is deleted before the next copy, and a repair after 16 writers that
have committed nothing. Storing the rebuilt version in the manifest
would avoid these, and was not attempted.

**Tests.** `test_backup_keeps_a_commit_that_its_source_has_lost` and `test_backup_keeps_a_lost_commit_without_the_evidence_of_history`. The
second changed five accepted cases of `test_repeat_accepts_a_source_that_has_had_the_copied_commit` into that refusal.

## A lost log object

If the source lost a log object instead, its `restore` was an ordinary commit, which the copy followed like any other.

**Fix.** `restore` downloads the chunks that it drops. If one fails, or takes 20 s, it first records the replaced versions in the object
`lineage`. A copy whose last commit is among them is refused. After a lost manifest, the newest stored version gets the same check.

**Rejected.** Refusing every `restore`: a deliberate one has always been followed. Checking the replaced version in `copy`: without history
it is gone by then. A field of the manifest: format 1 has none, and an earlier release's writer drops it.

**Limit.** An earlier release's `restore` records nothing, and a `lineage` that is unreadable counts as empty.
`test_backup_keeps_a_commit_whose_damage_an_earlier_release_has_replaced` is the expected failure.

**Cost.** `restore` downloads the dropped chunks while it is the writer, besides the restored ones. `copy` makes one or two more GETs.

**Test.** `test_backup_keeps_a_commit_that_damage_has_taken`.

## A recovery by `--replace`

`import --replace` and `copy --replace` recorded nothing, so the next copy reverted the backup to the older export or copy that they had published.

**Fix.** Both already read the version that they replace. If it is damaged, they record its commits as lost. An unmodified copy of the same
volume shows which commits it has, and those are exempt. Local files do not, so after an import every target needs one `--replace`.

**Limit.** `copy --replace --no-verify` does not find a corrupt object of the right size.

**Cost.** Two or three requests, and only for a damaged version.

**Test.** `test_backup_follows_only_the_replacement_of_an_intact_version`.
Only a download shows that limit's damage, and the option asks for none. `test_backup_keeps_a_commit_whose_damage_was_not_verified` is the expected failure.
