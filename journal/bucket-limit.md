# A request limit on the whole bucket

## Problem

Each volume had [its own limit](store-policy.md), which exempts polls and has a lowest rate. Under a limit on the bucket, [1,000 databases](promise-check-of-format-3.md#1000-databases) sent up to 27 times that limit.
`scripts/benchmark bucket-limit` reproduces it: the traffic of `many-databases`, and 40 s with the reads limited to a third of those in the preceding 20 s.

Almost all of the demand is periodic. Of 1,196 reads a second with 1,000 databases, 467 were readers' polls, 152 writers' polls for a standby, 54 their ownership checks, and nearly all others maintenance.
Each was a control request, retried about four times a second. A query that needed one poll competed with them, and 92% of the reads were refused. The lowest possible result is 1.0 times the limit, and no longer wait.

## Design

`crates/pailfs-store/src/bucket_limit.rs` has one rate for the reads and one for the writes of a daemon's volumes, which have one bucket and one set of credentials.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What is shared | A rate | The concurrency, as within a volume: one tenant's hanging requests would hold it |
| When | Over 43% of the samples are throttled, in at least eight volumes. A volume gives one sample in 500 ms | Counting requests: one busy tenant would look like the bucket |
| Who waits | A volume's periodic requests after one recent 503, and its others after two. Lease renewals wait in any volume, within their slack | All volumes: a limit on fifty tenants' prefix would slow the rest |
| The order | Weights of 64, 16, 4, 4 and 1 for control requests, lookups, scans, polls and background work. Volumes rotate | Strict priorities: polls alone exceed the limit, and would starve maintenance |
| Who admits | One task | The first waiter, as within a volume: a future that its owner does not poll would block all volumes |
| Where a poll waits | Before it starts | In the retry loop: a poll confirms a version as of its start, so the wait would count twice in the staleness |
| The rate | The recent successes times 1.02 to 1.16, by the most urgent waiting class. So a daemon yields to one with queries, without a message between them | |

**Ownership.** A new standby takes over after 6 s, so a writer cannot just poll for it less often. Under a limit it stores the [dormancy record](dormancy.md), which makes a standby wait 20 s longer, and relies on it only once it is stored.
That needs no change of the protocol. Without the record, as before format 3, the interval grows from 1 s to at most 2.5 s. Heartbeats, and the retries of that poll, never wait.

**Leases.** A renewal is deferred only while the lease keeps its whole duration, and its retries stop waiting when three quarters of that are left.

**Outages.** A wait precedes its attempt, so it is no failure. Without throttled replies the rate grows until no request waits, so an outage is still detected.

## Results

The machine was shared, at load averages of 48 to 61 for the old runs and 172 to 209 for the new ones, so only the request counts and the long waits are meaningful. The old build ran once at each size, and not alternately.
Every answer was checked. The demand of 1,000 databases depends on where the maintenance rounds fall: the limit was 399 a second in the old run, and 246 and 259 in the new ones.

| | 200, old | 200, new | 1,000, old | 1,000, new |
|---|---|---|---|---|
| Reads sent over the limit (target 1.3) | 20.5 | **1.39, 1.41, 1.46** | 12.8 | **1.34, 1.36** |
| Request p99 (target 2 s), s | 0.08 | 0.41 to 0.48, and 0.46 to 1.6 before the limit | 4.2 | 0.23, 0.24 |
| Slowest request, s | 9.4 | 0.8 to 1.1 | 15.8 | 1.0, 1.2 |
| Staleness p99; maximum, s | 3.7; 7.8 | 2.9 to 5.2; 4.2 to 10.3 | 9.7; 13.1 | 4.5; 6.5 and 9.4 |
| Staleness p99 in the 5 s after the limit, s | 0.6 | 3.9 to 9.5 | 0.5 | 3.9, 4.3 |
| The same in the next 15 s | 0.8 | 0.6 to 0.7 | 0.8 | 0.7, 0.8 |

One thread commits four times a second. In the old runs it fell 32 s behind. A commit's own p99 is now 0.7 to 0.8 s.

| Step, in order | Over the limit: 200; 1,000 | Staleness p99, s | Commit p99, s |
|---|---|---|---|
| The shared rate, deferred periodic requests, and the record | 1.61, 1.69; 1.32 | 4.0, 4.2; 2.0 | 4.0 with 200 |
| Writers poll out of step after their record; lower margins | 1.44, 1.47; 1.28 | 2.2, 2.3; 2.2 | 0.7, 3.1; 0.5 |
| Still lower margins | 1.41, 1.41; 1.40 at a lower limit | 2.9, 2.9; 6.0 | 0.6, 1.7; 1.9 |
| Retries of periodic polls yield to commits; background work grows slowly | The table above | | |

The last step gains no requests, and costs staleness. It bounds the waits: in simulated time, the slowest of 90 commits and requests took 2.2 to 6.3 s in 13 runs before it, and 0.3 to 1.4 s in 30 runs after it.

With the third step's build and 200 databases, limits on both reads and writes gave 1.5 and 4.5 times the limit, against 17.5 and 94. That limit of 4 writes a second is below the commits' own demand.
With the second step's build, 30% of random throttling caused the same 316 reads a second as before.

In simulated time with 15 seeds, data reads of 1 to 10 daemons with 20 to 200 volumes each sent 1.05 to 1.26 times the limit, and used at least 98% of it. The slowest volume got 0.56 to 0.96 of an equal share.

One volume never gets this limit. In two runs each of `cloud-faults`, old and new sent 1.38 and 1.46 against 1.39 and 1.50 times a limit, and 30% of throttling multiplied the p99 by 1.9 to 2.1 in both.
At 60%, the p99 was 8.6 and 9.0 s against 15 and 19 s. That figure depends on when the volume's own limit changes its mode, and [was 12.5 s earlier](cloud-faults.md). The shared rate is not the cause, since one volume never gets it.
In simulated time, 14 reads a second for 60 s had a p99 of 9.2 to 23.6 s, for ten seeds and starts within the 30 s period of the volume's own limit. Four were near 18 s, and five below 12 s.

## What failed

- **Doubling the rate after two rounds without throttling.** A store allows a burst, so such rounds are common. Each overshoot collapsed the other daemon's rate, and two daemons sent 1.67 times the limit.
  With slower growth, a writers' daemon still starved the readers' in this way, until background work had to wait for 12 such rounds.
- **Keeping the rate that a test has reached.** One of ten daemons kept the others' share. They took its load for random throttling, and dropped their limits: 1.58 times.
- **Exempting every retry of a short lease.** The deferred renewals reached their deadlines together: 1.6 to 1.8 times the limit of writes, against 1.1 to 1.2.
- The first model of the store decided each request when it was sent. The daemon whose timer fired first then got every free request, which no network does.

## What stands in the way

- **The target of 1.3 is missed.** In a trace of 200 databases, the first second cost 0.17 of the limit over the 40 s. About half of the remainder were paced requests. The others are the writers' exempt polls, requests past
  their deadlines, and first attempts of volumes that had not been throttled yet. Those are the price of safe ownership and of isolation.
- The retries of a writer's ownership check and of its maintenance are still control requests.
- Under random throttling above 43%, the rate falls for 5 s before a test ends the limit. In the model, 30 volumes read 163 to 216 times a second at 50%, and 17 to 88 times at 70%, before a test was made less sensitive to noise.
  Without throttling they would read 600 times.
- Fewer than eight throttled volumes, and daemons with one volume, behave as before.
- A cached lookup of one volume under a limit still waits for 7.5 to 14 s about once in a run. That is similar to the time for the 24 uncached requests of that daemon's readers at its lowest rate of 4 a second.
  So it probably waits in their queue for a block that a checkpoint has rewritten. That was not traced, and no fix was tried.
