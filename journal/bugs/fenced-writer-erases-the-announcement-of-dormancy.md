# A fenced writer made its dormant successor look dead

**Found by** an independent tester (a model). A dormant writer notices its fence only after 5 minutes, and a paused or cut-off one only once it is back.
If its client was killed meanwhile, or it then answered a standby's old request, it replaced its successor's announcement of dormancy, in 12 of 12 runs.
`pailfs delete` then waited only 6 s for a writer that polled every 12 s, and deleted its volume in 4 of them. `if_active` and `restore` use the same check.

**Cause.** Only the announcement itself confirmed the epoch. A heartbeat replaced any object, and the record of a close was unconditional.

**Fix.** A writer replaces another writer's announcement only after it has read it and confirmed its epoch. A close keeps its one unconditional PUT
while the epoch is confirmed: a successor that has been open for under 14 s can have announced only an interval below the standby's timeout.

**Rejected.** A dormant writer that reads its announcement in each poll would double its requests.

**Still open.** An earlier release's fenced writer still replaces the announcement. So can that unconditional PUT, if a pause or an outage delays it
until the successor is dormant.

**Test.** `crates/pailfs-engine/tests/dormant_writer.rs`.
