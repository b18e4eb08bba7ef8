# `delete` destroyed a user's file named `manifest`

**Found by** an independent tester (a model), on the commands, as a lead.

**Symptom.** `delete` replaced another program's `manifest` with a tombstone if the prefix had any object of pailfs, even a remnant of a deleted
volume.

**Cause.** Beside such objects, any content counted as a damaged manifest.

**Fix.** The object must start like a manifest, except for truncation, zeros or one wrong byte. Otherwise `delete` changes nothing, and names
it. Deleting only the other objects was rejected: the tombstone, which needs that key, is the deletion's commit point.

**Cost.** A manifest whose start is damaged in another way must be removed by hand first.

**Test.** `test_delete_keeps_a_foreign_object_named_manifest`.
