# A damaged record blocked a deleted volume's URL

**Found by** an independent tester (a model), on the operator's commands.

**Symptom.** `delete` kept an empty `heartbeat`, and no volume could be created there again.

**Cause.** Without its magic number, the object counts as another program's.

**Fix.** Beside a tombstone, a creator ignores objects under pailfs's fixed keys, as a running volume does. Deleting them was rejected:
`delete` cannot know that pailfs wrote them.

**Cost.** None.

**Test.** `test_damaged_records_of_a_deleted_volume_do_not_block_its_url`.
