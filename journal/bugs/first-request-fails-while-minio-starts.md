# A process's first request did not wait for MinIO's start

**Finder:** an independent tester (a model), by reading. A regression of [the typed errors](store-errors-were-classified-by-text.md), in no release.

**Symptom:** a first request that got 503 `XMinioServerNotInitialized` failed after 4 s instead of 60 s.

**Cause:** that reply had become an outage instead of throttling, and only throttling extended the timeout of a fail-fast call.

**Fix:** the replies of a store without a quorum have the kind `NotReady`. They extend the timeout until the store's first answer, and count as an outage afterwards.

**Test:** `only_the_first_request_waits_for_a_store_that_is_starting` in `crates/pailfs-store/src/retry.rs`.
