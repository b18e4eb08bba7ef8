# Late requests recreated a deleted restore point

**Found by** an independent tester (a model), on the history.

**Symptom.** `history` listed a restore point whose objects had been collected.

**Cause.** The first attempts of its two PUTs landed after its delete. Every pending point had the same body, and so the ETag that the
second PUT requires.

**First fix.** Each attempt of the first PUT has eight random bytes. That left MinIO, which accepts the second PUT alone, and a network
that applies one attempt twice.

**Fix.** Any of the writer's requests can be repeated, so only a record of the delete can help. Collectors store the deleted ranges of
versions in `history-summary`, before their DELETEs. Ranges with no kept point between them are merged. The simulation has lost its
exemption.

**Rejected.** A tombstone for each deleted point, which is 1,440 objects a day. Checking the objects of points that are listed out of
order: the order is restored once their successors are thinned.

**Limit.** A collector of `b5c6ab1` records no deletes.

**Cost.** One GET for each listing of the history, and one PUT for each round in which it has changed. Unmeasured.

**Test.** `test_deleted_restore_point_stays_deleted`, and the model `history`.
