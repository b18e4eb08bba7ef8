# Store errors were classified by their text

**Finder:** an independent reviewer (a model), by reading. An independent tester (a model) found the case of MinIO.

**Symptom:** a 429 whose code ended in `QuotaExceeded`, or any error whose key contained `HTTP 507 `, counted as a full store. Readers then continued without a
lease, and `delete` removed the history before its tombstone. A process's own `EMFILE` counted as an unreachable store. MinIO without its drives answers
503 `SlowDownRead`, which counted as throttling, so cached queries waited for the sync timeout.

**Cause:** `StoreError` had only a message, and four predicates searched it for markers.

**Fix:** the three variants without a definite answer carry a `Failure`, whose `FailureKind` the backend sets from the status, the store's code or the `errno`.
MinIO's codes for a lost quorum are `Unreachable`, and a plain `SlowDown` is still throttling. `object_store` exposes the result for one key of a bulk delete
only as a message, which is still parsed, in `classify.rs` alone.

**Cost:** none.

**Tests:** `only_the_status_and_the_code_show_a_full_store`, `a_lost_quorum_is_evidence_of_an_outage_and_a_rate_limit_is_not` and
`a_lack_of_local_resources_is_no_evidence_of_an_outage` in `crates/pailfs-store/src/remote/classify.rs`.
