# An unreadable `lineage` let a copy drop a commit

**Found by** an independent tester (a model).

**Symptom.** After a restore of a damaged source, a repeated `copy` dropped the lost commit from the backup if `lineage` was refused with 403 or damaged.

**Cause.** Such a record counted as empty.

**Fix.** The copy refuses. A key that a listing shows to be absent still counts as empty. The next receipt used to replace a damaged record with an empty one, which had the same effect on every other target. The replacement now marks all earlier versions as possibly lost.

**Cost.** After damage to `lineage`, each target needs one `--replace`. A repeated copy or a follower needs the permission to read or to list that key.

**Test.** `unreadable_lineage_hides_no_lost_commit` and `refusal_of_an_absent_lineage_is_no_damage`.
