# `ATTACH OR REPLACE` kept a failed reader

**Found by** an independent tester (a model) who worked as a new user.

**Symptom.** After its volume was deleted and created again, a reader's error said "open it again". `ATTACH OR REPLACE` of the same path returned, and the error stayed.

**Cause.** DuckDB keeps an attachment whose catalog reports no conflicting options. Only the writer's catalog counted a failure as one.

**Fix.** A reader counts as failed if the background thread's last round, or any request, has ended with the kind `daemon failed`. The request's flag is never cleared,
since a later request can still succeed within the freshness bound.

**Not chosen.** Replacing every reader would make each such statement open a replica, and fail in an outage.

**Cost.** After a temporary failure to start a daemon, the next such statement replaces a reader that has recovered.

**Test.** `test_replace_reopens_only_a_failed_reader`.
