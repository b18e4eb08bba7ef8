# Timeouts, hedging and a full link

The first retry policy was tuned, on paper, for the emulator's network: 50-150 ms, and 90 MB/s for
each request with no shared limit. Two tests on other networks broke it.

## A slow store never advanced a reader

The fault suite delayed every manifest reply by 4 s. Polls had "short timeouts" of 2 s and then 4 s,
so each was cancelled just before its reply, and readers served a 30 s old snapshot from a reachable
store. That violates the freshness promise.

Growing the timeout across polls would fix it, but then a commit waits for the longest timeout after
every outage. The mistake was to tie "try again" to "give up on the last try". A control request now
stays in flight for 12 s, and is duplicated every 2 s meanwhile. A lost request is replaced as
quickly as before, and a slow one still completes. The cost: a black hole is recognized after about
14 s instead of 4 s, and a request that is over the freshness bound waits until then.

## Hedging halved the throughput of a full link

On two real machines with a 100 MB/s link, a bulk load uploaded every object 2.2 times. 48 uploads of
8 MiB share the link, so each takes 4 s, which looked slow enough to hedge; 96 of them then hit the
timeout. The queue also delayed an unrelated ping by 7 s, so commits and polls would suffer too.

Two changes, made together: a budget of one hedge for 20 successful data requests, and a data request
that is delayed by 2 s while others are being answered halves the concurrency, as a 503 does.

Reproduced with a token bucket on the loopback device of a network namespace, one run each:

| Link | | Before | After |
|---|---|---|---|
| 100 MB/s | Write | 44.2 MB/s, 284 hedges, 33 timeouts | 95.6 MB/s, 8 hedges, no timeout |
| 100 MB/s | Read, 128 threads | 92.5 MB/s, 269 hedges | 82.7 MB/s, 75 hedges |
| 15 MB/s | Write 500 MiB, read it back | not finished after 170 s | 7.9 MB/s and 13.1 MB/s |

The read lost 10% in this run, probably because the concurrency falls below what fills the link. At
15 MB/s, the first 48 uploads still time out once before the limit has fallen; starting with a low
limit would avoid that, and would cost every 8,000-block checkpoint on a fast link several round trips.
