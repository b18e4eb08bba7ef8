# A burst of throttling kept the request limit low

**Trigger.** Every request gets 503 for 3 s, and then 15% do, at any rate. From 20 to 65 s later, a reader finished 75 lookups, against
1,369 without the burst.

**Cause.** The limit converged until 22% of the paced requests were throttled, or none for 10 s. A share between these looks the same as
a request limit on which a fleet has converged.

**Fix.** After 30 s of converging the limit grows again, with a score of 20 of 24, so that a real overload is confirmed early.
The low rate therefore still lasts up to 30 s.

**Cost and other options.** Requests sent for each one that the store's limit admits, in the model of `throttling_tests.rs`, over 7 minutes:

| Duration, score | 6 daemons, 30 a second | 20 daemons, 400 a second | 60 daemons, 1,000 a second |
|---|---|---|---|
| Unlimited | up to 1.2 | 1.10-1.20 | 1.11-1.31 |
| 60 s, 0 | 1.28-1.35 | 1.15-1.25 | 1.17-1.42 |
| 30 s, 0 | 1.41-1.57 | 1.21-1.31 | 1.30-1.48 |
| 60 s, 20 | 1.23-1.25 | 1.13-1.22 | 1.14-1.42 |
| **30 s, 20** | 1.27-1.32 | 1.16-1.29 | 1.31-1.47 |
| 15 s, 20 | 1.39-1.45 | 1.21-1.33 | 1.29-1.51 |

The rate of successes was the store's limit in each.

**Test.** `throughput_recovers_from_a_burst_although_some_throttling_remains`.
