# Late requests recreated a deleted restore point

**Found by** an independent tester (a model), on the history.

**Symptom.** `history` listed a restore point whose objects had been collected.

**Cause.** The first attempts of its two PUTs landed after its delete. Every pending point had the same body, and so the ETag that the
second PUT requires.

**Fix.** Each attempt of the first PUT has eight random bytes. The ETag that the writer has used then never comes back.

**Limit.** The bug remains where a network applies one attempt twice, as the simulation's does, which therefore keeps its exemption,
and on MinIO, which accepts the second PUT alone. Reading such a point fails with an error.

**Rejected.** A tombstone for each deleted point, which is 1,440 objects a day. Checking the objects of points that are listed out of
order: the order is restored once their successors are thinned.

**Cost.** None.

**Test.** `test_late_requests_do_not_recreate_a_deleted_restore_point`.
