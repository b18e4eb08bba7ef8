# Collection deleted an object that was put back after a repair

**Found by** an independent tester (a model).

**Symptom.** The bucket lost the manifest, and a log object that only a snapshot, the history or a branch needed. After `repair`, the operator put that object back. The next `gc` or writer deleted it again.

**Cause.** A reset commit rebuilds the liveness index from a listing. An object that was missing got no record, and an object of an earlier epoch without a record is an orphan.

**Fix.** A reset also stores a retired *wildcard* record, under an id that no object has. It stands for each object of an earlier epoch without a record, which therefore stays while any version from before the reset is protected.

**Rejected.** Keeping the known records of missing objects. The lost table can be the one that had them, and a snapshot can be newer than the restored version.
A field of the manifest: format 1 has none, and an earlier release's writer drops it. That writer keeps the record like any other.

**Cost.** One record, and one DELETE of a missing key. An upload that lands after the reset stays as long as the orphans that the reset has listed. An earlier release's collector still deletes such an object.
The model is unchanged, since a collector now deletes a subset of what the model's does.

**Test.** `test_object_that_is_put_back_after_a_reset_is_kept_only_for_its_snapshot`.
