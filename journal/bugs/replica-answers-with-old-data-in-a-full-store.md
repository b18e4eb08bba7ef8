# A replica answered with old data while its store was full

**Found by** a developer (a model), as the cost of [an earlier fix](deleted-marker-blocks-a-replica.md).

**Symptom.** The follower ran, and both stores were reachable. Queries on the replica lacked commits of any age, without an error.

**Cause.** A follower can store no record in a full store, and readers take that silence for a stop.

**Decision.** The manual promises the freshness bound, that readers work in a full store, and answers while a follower is stopped. The first two conflict only once the source has a commit that the replica lacks.
There the bound wins: a fault may cost time, but never a right answer. `at=now` still reads the replica's newest version.

**Fix.** A follower that lacks space deletes its marker once the source's manifest has a later sync than the replica's. On SIGTERM it then deletes [a second marker](restarted-follower-in-a-full-store.md), so its readers answer again after 12 s, without a PUT.

**Cost.** Such queries wait, and fail after 5 minutes. A checkpoint of the source [counted as a later sync](checkpoint-blocks-a-replica-in-a-full-store.md). The follower reads both manifests up to twice a second while it lacks space and lags.
After SIGKILL in that state, the queries wait until there is space, or until the next follower gets SIGTERM.

**Wrong guess.** That a write which is being retried shows a full store. A follower's sync fails after 2 s there, and its later sessions fail at once, so it also remembers that error.

**Test.** `test_replica_that_is_behind_in_a_full_store_answers_only_once_its_follower_is_stopped`. One run on MinIO with a quota had the same results.
