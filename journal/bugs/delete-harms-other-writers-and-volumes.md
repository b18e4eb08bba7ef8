# A deletion harmed a new writer and the next volume

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** `delete` removed the commits of a standby that took over after its check. A late or paused one removed the next volume at
the URL. A lease, a time mark or a snapshot record of the deleted volume ended the next one's writer as a rollback.
`delete URL/snapshots` removed snapshots with names such as `copy`, and an empty manifest survived a deletion.

**Cause.** The command sent unconditional DELETEs for keys that the next volume uses too, and each volume counted from version 1.

**Fix.** `deletion.rs` has the invariants. A conditional tombstone replaces the manifest, and the next volume continues its counters.
No DELETE names the manifest, a snapshot or the copy record. Leases carry the volume id, and leases and snapshots of another id are
ignored, which also covers a prefix that was emptied by other means. The creator of the next volume completes an interrupted deletion.

The first version checked for a writer only before the prompt; a tester showed that a paused one can resume during it.

**Rejected.**

- The volume id in the keys of leases and history: a collector of `b5c6ab1` would overlook them.
- Letting collectors delete objects of other volume ids: a paused one could delete those of a later volume, if the tombstone had been
  removed by hand. An upload that lands after the next volume's creation therefore stays until that volume is deleted.

**Cost.** A deleted volume leaves its tombstone, one for each snapshot name, and any copy record. Earlier releases refuse the URL until
this one has created a volume there. `delete` must be able to write, also in a full directory, and a repeat exits with 0.
`snapshot create` takes one more round trip.

**Test.** `tests/e2e/test_deletion.py`, and the model `tools/model/src/deletion.rs`.
