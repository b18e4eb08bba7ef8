# The threads of a scan's read-ahead

## The problem

DuckDB queues a scan's loads in the instance's scheduler, and parks the scan until they end. The `async_threads` run them, and so do the regular threads.
A parked scan cannot run its own. One scan that waits for the store therefore took every thread, and every other scan that needed a block waited behind it:
[the bug](bugs/blocked-scan-takes-all-threads.md). Nothing ended those loads when their query did.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| No read-ahead (`OnDiskFile`) | The regular threads then block instead, each with a block's mutex. Loads no longer overlap decoding |
| Drop a load that waits too long | DuckDB fails the scan for any exception of a load. Each of hundreds of queued loads would still hold a thread for that time |
| Start a replacement for each blocked pool thread | The replacements take the blocked scan's next loads, up to one thread for each of its row groups |
| A rescue thread for a scan that waits | The blocked scan keeps the regular threads, so all other queries run on one thread, and Parquet scans still stop |
| **Give the scan's `TaskExecutor` a scheduler without threads, and run its loads on threads of that scan** | Chosen. DuckDB's read-ahead, its order and its memory budget are unchanged, and no pool thread runs a load |

Each scan with a queued load has one thread. Further ones come from a budget of `async_threads` for the instance. A scan beside a blocked one can be left with
one thread, but the daemon's prefetch still downloads its blocks in parallel. Threads exit when the queue is empty, so an idle result, a fork and an exit meet none.
If the process can start no thread, DuckDB's pool runs the loads as before.

## Wrong guesses

- The first design ended every read of a cancelled query. That would have failed an `UPDATE`'s index read on one thread because another had hit a constraint. Only scans' reads end.
- A flag in the scan's destructor is not enough. A cancelled query first destroys its parked tasks, each of which runs the queued loads on the cancelling thread.
- The first version checked for the end every 100 ms. In an outage, each `LIMIT 5` on cached rows then took 200 ms. The check now starts at 1 ms.

## What remains

Index lookups, range scans and string overflow blocks are read on the regular threads. A blocked query can occupy all of them, and others then run only on their calling threads.
