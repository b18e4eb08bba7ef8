# A late request recreated a released lease

**Found by** an independent tester (a model), on the daemon.

**Symptom.** A closed reader's lease delayed collection for 40 minutes.

**Cause.** A retried or duplicated PUT landed after the DELETE: the first one on any store, and a renewal on MinIO.

**Fix.** A lease keeps its abandoned requests open, and its release waits up to 2 s for them. If an outcome is still unknown, it also stores
`leases/released-<id>`, beside which the lease counts as deleted. Collectors delete that object after an hour.

**Rejected.** Storing it after every duplicate, without waiting: a loaded store would get many. Sending no duplicates: a dead connection
would then fail an open.

**Limit.** A request that is over an hour late still leaves a lease, which only protects more.

**Cost.** A close can take 2 s and one PUT longer. Earlier releases ignore the object, and their `delete` keeps it.

**Test.** `test_lease_of_a_closed_reader_protects_nothing`.
