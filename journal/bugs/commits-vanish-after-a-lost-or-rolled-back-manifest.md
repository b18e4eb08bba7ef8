# Commits vanished after a lost or rolled-back manifest

**Found by** an independent tester (a model), on recovery.

| Symptom | Cause | Fix |
|---|---|---|
| `repair` dropped an acknowledged commit | The writer had committed before its lease, the only evidence, was stored | A commit waits for a valid lease |
| The next writer continued from a manifest that was put back under a live one | The failed writer stored nothing. An idle one did not notice | A writer or a collector that sees a rollback stores a time mark, or in format 1 a lease, with its last version |
| A new writer committed on a rolled-back manifest | The manifest was put back, with its old ETag, between the check and the PUT | The check is repeated after the PUT |
| On MinIO, a fenced writer's commit succeeded | MinIO accepts `If-Match` for a missing key | `writer/owner_record.rs` |

**Rejected.** Reading the owner record concurrently with the PUT, or only after a slow one: the takeover and the loss can precede a
fast PUT, and a delayed PUT can follow the read.

**Failed attempts.** Testers found that the first version failed an open on a refusal after its fence, and read all 400 leases again, for
7 s. It now retries, and reads only changed leases. It also missed a manifest that a takeover or a change of the settings recreated.

**Limits.** On MinIO, readers could still [see a recreated manifest](late-request-recreates-a-lost-manifest.md). A successor of an earlier
release stores no owner record.

**Cost.** On MinIO, each commit takes two round trips instead of one. On every store, an open repeats the reads of the rollback check,
and the first commit waits for the lease's PUT. Unmeasured.

**Test.** `tests/e2e/test_lost_commits.py`, and the models `owner`, `repair` and `rollback`.
