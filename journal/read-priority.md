# A read that joins a queued prefetch

## Problem

Concurrent misses on one chunk or table share a request, which kept the priority of its first caller. A
client's read of a block that a prefetch had asked for therefore waited in the prefetch queue, where it would have
taken one round trip without the prefetch. It was found by reading the code. There are two such waits: the
background request limit, which falls to 2 under throttling, and the background share of the download buffer.

## Options

| Option | Result |
|---|---|
| The read always sends its own request | Not built. A read-ahead stream joins requests that are in flight all the time, and would download those blocks twice |
| The read sends its own request if the prefetch has not been sent | Not built. The store must report the sending, a throttled request queues again after it, and the duplicate must be cancelled or costs a request when requests are scarcest |
| The read raises the priority of the shared request | **Chosen.** `SharedPriority` ends both waits, also those of a retry, and no request is duplicated |

The priority belongs to one request, not to the prefetch's batch of 32 chunks: with a limit of 2, the read would
wait behind the rest of its batch. The request can cover up to 2 MiB of neighbouring chunks, as when a read joins one in flight.

## Measurement

`cargo test -p pailfs-engine --test read_priority`, on a paused clock, so the times are exact. A round trip takes 100 ms.
512 chunks are prefetched with one request each, and 10 ms later a client reads one.

| The chunk's prefetch | Before | After | Requests, both |
|---|---|---|---|
| Is last in the queue, after throttling | 2,390 ms | 100 ms | 512 |
| Is last to get room in the download buffer, with a memory limit of 64 MiB | 1,590 ms | 100 ms | 512 |
| First needs the last of 512 tables, after throttling | 3,390 ms | 200 ms | 1,024 |
| Is in flight | 90 ms | 90 ms | 512 |

A request that is in its backoff after a throttled attempt still completes that backoff, as a client's own request would.

`dashboard --quick --cold-cache` has no throttling, so it only shows that nothing is lost. Side by side on an overloaded
machine, one run: request p99 70 ms before and 58 ms after, against 101 and 95 ms on a local copy, with 12.6 and 12.5 MB downloaded.
