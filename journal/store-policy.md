# One policy for a store that throttles

## Problem

A stress test and an audit found that one rule, "halve the concurrency at each 503", failed in three ways.

- One 503 lowered an idle limit from 512 to 64 and turned hedging off, and only successes raised it.
- With 30% of the requests throttled at random, the limit stayed near its minimum, although a lower rate did not help. The p99 rose 4 to 7 times.
- Under a real request limit, the minimum of 2 requests in flight for each of three classes still sent up to 6 times that limit.

The two targets conflict. Sending 1.3 times a limit means that 23% of the replies are throttled, and 30% at random must cause no reaction. So no
threshold on the throttled fraction meets both, and the policy needs a state.

## The policy

`adaptive_limit.rs` has one limit for the data reads and one for the data writes of a process.

1. There is no limit until a cumulative sum shows that over 43% of the requests are throttled. That takes at least 24 throttled requests, and one key that always gets 503 never reaches it.
2. The limit then restarts at 1, falls by 1 for each throttled request, and rises by 0.05 to 0.15 for each success. Below 1, one request is sent in 250 ms.
   Foreground reads precede scans and prefetches, and nothing is hedged.
3. If over 22% of those paced requests are throttled too, the limit grows freely again, until step 1 applies.
4. After 10 s without throttling, the limit is removed.

Polls, leases and commits never wait for the limit. They do not count either, since R2 and Google Cloud Storage limit the writes of one key.

## Options

These ran in simulated time (`throttling_tests.rs`), for 60 s at 50-150 ms. A cell is the sent requests over the store's limit.

| Daemons × threads, limit a second | 1 × 16, 30 | 6 × 8, 30 | 20 × 32, 400 | 20 × 8, 400 | 60 × 4, 600 |
|---|---|---|---|---|---|
| Step 3 after any 10 s with 25% throttled, or after 5 s with none | 1.10 | 1.18 | 1.35 | | |
| The same without the 5 s rule | 1.10 | 1.18 | 1.30 | 1.64 | 1.87 |
| **A cumulative sum of paced requests; a low limit rises faster** | 1.10 | 1.20 | 1.10 | **1.63** | **1.89** |

The guess that the 5 s rule caused the excess was mostly wrong. A sample of 40 requests is too small: one daemon leaves step 2 by chance, and its traffic then makes the others leave.

Not built:

- **Sending a fixed multiple of the successes.** A multiple below 1.43 collapses at 30% of random throttling, and a higher one misses the other target.
- **Testing whether a lower rate lowers the throttled fraction.** One daemon of 60 cannot change that fraction.

## Results

`scripts/benchmark store-faults`: two daemons, 20 requests a second of three dependent reads, every byte checked. Old (bfac80f) and new ran side by side, three times, on a machine with
a load average of 130 to 190. The figures are request counts and latency-bound ratios, which that load barely changed. The last column's three runs were concurrent, and had no old run beside them.

| | Old | New, first backoff up to 10 ms | New, up to 2 ms |
|---|---|---|---|
| p99 with 30% throttled, over the p99 without (target 2.5) | 5.98, 4.32, 4.47 | **2.52**, 2.28, 2.25 | 2.04, 2.08, 2.21 |
| Sent over a limit at a third of the demand (target 1.3) | 2.53, 2.46, 2.40 | 1.24, 1.23, 1.24 | 1.24, 1.21, 1.23 |
| p99 under that limit, which lasts 30 s | 20.8, 20.8, 20.5 s | 22.1, 23.1, 21.7 s | 22.9, 20.7, 20.7 s |
| A request with a stall of 5 s, after a 503 (target 0.8 s) | 5.32, 5.31, 5.29 s | 0.54, 0.57, 0.53 s | 0.55, 0.53, 0.53 s |

The served rate under the limit is the same, so uncached requests still queue. The adaptive limit alone decides the second and the last row. It was not measured with the old backoff of 50 ms.

On the emulator's realistic profile, with one run each, the three figures fell from 7.97 to 2.01, from 5.95 to 1.23, and from 5.09 s to 0.35 s.

| Other changes, each by itself | Before | After |
|---|---|---|
| A latency average for writes: duplicates in 15 commits, with GETs at 12 ms and PUTs at 82 ms | 13 to 16 | 1 |
| A throttled racer of the probe stops once another has lost: a writer's open, at one write a second for each key | 17.9 s | 5.2 s |
| Each race of the probe has its own key, at the cost of three more PUTs | 5.2 s | 4.1 s |

## Throttling above 43% that does not depend on the rate

The modes alternated, and a daemon spent nearly all of its time at 4 requests a second. That was worse than 217cbbd, whose limit never fell below 2.
These ran in the same model. A fleet's cell is the sent requests over the limit, in the first minute and in the next 90 s.

| | 6 × 8, 30 | 20 × 32, 400 | 20 × 8, 400 | 60 × 4, 600 | Reads a second at 35, 50 and 70% |
|---|---|---|---|---|---|
| Before | 1.28, 1.26 | 1.16, 1.22 | 1.61, 1.66 | 1.89, 1.97 | 196, 9, 3 |
| 8 requests in flight for 60 s, once over half of the paced ones are throttled | 1.28, 1.26 | 1.53, 2.90 | 2.56, 2.70 | 2.90, 3.00 | not run, 24, 18 |
| Rounds on the wall clock that converge above 30%, and a joint test of a higher rate each 30 s | 1.39, 1.37 | 1.19, 1.57 | 1.35, 1.15 | 1.53, 2.07 | 56, 85, 30 |
| The same above 36% | 1.39, 1.37 | 1.19, 1.28 | 1.45, 1.15 | 1.79, 1.89 | 195, 74, 28 |
| The same, with a test of only twice the rate | 1.26, 1.27 | 1.14, 1.14 | 1.82, 1.61 | 1.90, 1.93 | 204, 74, 28; no recovery after a burst |
| **Rounds above 36%, and each daemon's own test** | 1.28, 1.26 | 1.28, **1.76** | 1.75, 1.39 | 1.86, 1.56 | 199, 74, 28 |
| The same, with clocks that disagree | 1.28, 1.26 | 1.35, 3.43 | 1.88, 2.36 | 2.05, 2.51 | 199, 74, 28 |

The second row is the obvious fix, and fails: a daemon takes the others' load for random throttling, raises its own, and so confirms theirs. Only a joint decrease is evidence.
So every 5 s on the wall clock, all daemons that are throttled converge together. If that does not help, they do not converge again until the next multiple of 30 s.

The guess that rounds would bring large fleets to 1.3 was wrong. With 4 threads a daemon has 200 replies in a round, too few to tell 43% from 36%.

A read that has waited for 1.5 s is now hedged in either mode. The budget of one duplicate for 20 successes still applies.

## Misses

- **Many daemons with few threads each** send up to 1.9 times a limit. Some never see 43%, and to them the limit looks like random throttling.
- **Shares are unequal.** Of 4 daemons on 1,000 requests a second, the slowest got 22. Pacing guarantees each about 4 requests a second.
- **Above 43% of random throttling** a daemon is paced for several seconds in each 30 s, so the p99 of a read is 8 to 10 s.
- **A limit below the paced rate** of 4 requests a second for each daemon looks like random throttling. 20 daemons send 10 times a limit of 30, and sent 5 times before the rounds.
- Commits are not paced: at one write a second for each key, each gets about 10 refusals.
- [A later benchmark](cloud-faults.md) has requests with peers, and cached requests under a limit.
