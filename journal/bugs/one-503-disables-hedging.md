# One 503 disabled hedging for hours, and slow PUTs were duplicated

**Trigger.** Any request gets one 503 or 409, and a later read stalls. Separately: a store's PUTs are slower than its polls, as S3's are.

**Cause.** Every throttled reply divided an idle limit by 8, hedging required the maximum limit, and the limit grew only with successes: 18 hours of polls.
The hedge delay came from one average of reads and writes.

**Fix.** [The store's policy](../store-policy.md) has no limit until about half of the data requests are throttled, and removes it after 10 s without throttling.
Writes have their own average.

**Result.** A request with a stall of 5 s took 5.3 s, and takes 0.55 s. 15 commits sent 13 to 16 duplicates, and send 1.

**Tests.** `crates/pailfs-store/src/throttling_tests.rs`.
