# Transfers at the link's rate

## Problem

An import of 342 MB failed after 300 s on 20 Mbit/s, where boto3 took 147 s. Concurrency started at its
maximum, an attempt was cancelled on its duration and restarted from zero, and the sync timeout ignored
progress. [The earlier fix](congestion.md) halved the concurrency only after requests had been slow.
At 5 Mbit/s, an export of 24 MiB moved 1.8 times its bytes, and the import did not end in 120 s.

## Seeing progress

| Option | Result |
|---|---|
| `object_store`'s reqwest client | Takes a body whole, and reports nothing |
| reqwest with a metered body | Not built. It does not expose the socket, whose 4 MB send buffer hides 7 s of an upload at 5 Mbit/s, times the number of uploads |
| Polling `TCP_INFO` | Not built. Exact, but needs unsafe code and a map from request to socket |
| hyper-util, a metered body and `TCP_NOTSENT_LOWAT` | **Chosen.** About 512 KiB stays hidden. It costs a connector of our own for TLS and proxies |

Only bytes beyond a call's furthest offset count for the sync timeout. Otherwise an upload that is refused after
its body would make progress forever.

## The window

Each direction keeps 2 s of its measured rate in flight. The limit rises with each received frame and falls only on a
slow request, so a burst after an idle period starts at full speed. The steps, with one run of
`scripts/benchmark link-rate` each:

| Step | Result |
|---|---|
| Window and progress timeouts | Export, load and scan at 5 Mbit/s reach the link's rate. The import moved 1.45 times its bytes, and 1.67 in the test: an upload that stalled for 1 s before the link was measured was duplicated, and both copies ran to the end |
| Cancel the trailing copy, unless the link is fast | 1.10 times its bytes, headers included |
| Grow when polls are answered and the link is idle | Without it, only 93 of the 256 reads that a test holds in the store were sent. The guess that unanswered requests occupy the link was wrong |
| A limit 4 times higher until the first slow request | See `verify` below. No change at 5 and 20 Mbit/s |

## Fast links

Old (69b2e59) and new alternately, three runs each, with 2 GiB on loopback. The first table is from an idle
machine, before the last two steps. The second is from a shared one, after them.

| | Old | New |
|---|---|---|
| Import, 50-150 ms | 3.44, 2.03, 1.94 s | 2.07, 2.11, 2.00 s |
| Export, 50-150 ms | 8.50, 3.31, 2.16 s | 3.37, 2.38, 2.26 s |
| Verify, 50-150 ms | 1.69, 1.56, 1.59 s | **1.93, 1.84, 1.91 s** |
| Import, no latency | 0.97, 0.83, 0.86 s | 1.00, 0.94, 0.90 s |
| Export, no latency | 2.02, 1.99, 1.60 s | 1.75, 1.54, 1.42 s |
| `COMMIT` p99, 60 commits | 161, 173, 170 ms | 165, 171, 180 ms |
| `COMMIT` p50 | 109, 119, 116 ms | 121, 118, 123 ms |

| | Old | New |
|---|---|---|
| Import, 50-150 ms | 2.18, 2.21, 2.30 s | 2.16, 2.19, 1.95 s |
| Verify, 50-150 ms | 1.79, 1.91, 1.88 s | 2.09, 1.88, 1.71 s |
| Import, no latency | 1.19, 1.21, 0.90 s | 0.89, 1.11, 0.79 s |
| Verify, no latency | 1.02, 0.90, 0.67 s | 0.84, 0.91, 0.66 s |

## Misses

- A scan without DuckDB's prefetch settings took 41 s for 3 GB at both 1 and 10 Gbit/s. That matches 32 threads
  with one block in flight each. With the Python package's settings, it takes 1.08 times the link's time at 1 Gbit/s.
- At 10 Gbit/s, 8 GB take 6.4 s. Import and export take 1.2 to 1.5 s longer, as they do for 3.2 GB, which points to their
  serial round trips. Load and scan take 1.7 times as long; that was not profiled. Beside four other runs, the
  export took 23 s.
- An import of 18 s at 5 Mbit/s took 1.21 times the link's time, and one of 30 s 1.15 times. The store probe
  alone uploads 768 KiB, which is 1.3 s there.
