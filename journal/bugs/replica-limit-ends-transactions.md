# The replica limit ended transactions after 5 s

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** With a `memory_limit` of 128 MB, some of 20 transactions failed. With `max_replicas=4`, one of 3 did.

**Cause.** The default limit followed from an estimate of 8 MiB for each replica. And an advance needed a replica besides the current
one, even if that was unused.

**Fix.** By default, a transaction ends only if an advance exceeds `memory_limit`, or if the machine or the cgroup has under 128 MiB
beyond two more replicas. The error names which. At a limit, the current replica advances itself once its short transactions end, and
none is revoked unless a request waits. The measurement of a cgroup ran only against files in a test.

**Cost.** Long transactions can use more memory than before. At a limit, requests wait for each advance, and a reader can trail by the
whole freshness bound.

**Test.** `test_transactions_on_many_versions_all_finish` and `test_lack_of_memory_fails_the_oldest_transaction` in
`tests/extension/test_long_queries.py`.

**What failed.** The first fix remembered a lack of memory until a replica was closed, and so revoked a transaction 10 s after a
shortage had ended. Only the last attempt counts now, and only if a request waits: `test_past_lack_of_memory_fails_no_transaction`.
