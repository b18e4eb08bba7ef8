# A reachable store counted as an outage

**Found by** an independent tester (a model), on readers.

**Symptom.** Readers answered with data that was 20 to 45 s old, and no error. The triggers were a writer that froze inside a
manifest PUT on MinIO, SeaweedFS's throttling code, and revoked keys.

**Cause.** An outage suspends the freshness bound, and any two consecutive failures were one: timeouts of a single locked key, a 503
with an unlisted code, a 403, or two errors among throttled replies. `blocked-manifest.md` had accepted the first.

**Fix.** A head that is over 10 s old is handed out only if the store has replied to nothing for 10 s. Throttling and refusals are replies.

- A poll that takes 2 s, or fails, also reads a key that no process writes.
- Every 429, 503, 509 and 529 is throttling, and so is a 500 with a code other than an internal error's.
- A request whose polls are refused waits 5 s for reloaded keys, and then fails with the cause.

A longer list of codes was not built: a rate-limiting proxy sends a 503 without any.

**Cost.** Requests wait during MinIO's lock, for up to 16 of its 30 s. A 503 without a code can also be a load balancer whose store is down, so a
request then fails after 15 s, where it got the old snapshot. The first fix made it wait for 5 minutes. A silent store is recognized 2 s later. A failed poll costs
one more GET. These follow from the constants, and are not measured.

**Tests.** `tests/stores/test_blocked_manifest.py`, on MinIO without a proxy, and `tests/e2e/test_reachability.py`. The control of
`test_latest_link.py` had cut off only the manifest, and so relied on the bug. It now cuts off every key.

**What failed.** The first fix tested only the age of the daemon's head. A replica that trailed it gave an answer of 20 s during a refusal
of 9 s. The extension now requires those 10 s too. A refused Python reader had also lost its warning, which came only with an answer.
