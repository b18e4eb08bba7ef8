# Dashboards through the faults of a cloud

## Problem

Each fault had been measured alone, by raw reads and without ingest. Peers under throttling, the loss of many peers and long outages had not been measured.

## Results

`scripts/benchmark cloud-faults --scale 0.25`: a file of 393 MB, 7% of it cached, a commit each 5 s and a checkpoint each 30 s. Every answer was checked. Each group ran once, for 60 s a phase, on 8 shared
cores at a load average of 100 to 130. So the times are noisy, and a p99 is the 15th to 30th slowest request.

| Fault | Result | Target | |
|---|---|---|---|
| The cache disk stalls for 500 ms, or for 10 s | 0.97 and 0.98 times the p99 without a disk cache (386 ms) | 2 | Met |
| 30% of 503s, without peers | 2.11 times the p99 (172 ms); 1.67 with the default mix | 2.5 | Met |
| 30% of 503s, with 60 peers | p99 of 41 ms, against 34 ms | 300 ms | Met |
| A limit of 5 reads a second, a third of the demand | 1.33 times the limit is sent | 1.3 | **Missed** |
| The same, a cached lookup | 1.23 times the p99 (33 ms), and one wait of 14 s | No change | **Missed** |
| A stall of 5 s after a 503 | 0.45 s in the median, and 0.64 s at most | 0.8 s | Met |
| 20 of 60 peers are killed, at 36 requests a second | p99 of 96 ms | 300 ms | Met |
| An outage of six leases, with refused connections | None of 93 cached lookups failed, with a median of 616 ms. The first fresh answer came after 3.7 s | No error; 15 s | Met |
| The same, silent | None of 9 failed, and the slowest took 29 s. Fresh after 3.6 s | The same | Met |

In the 15 s after the outages, the daemons sent 37 and 75 requests besides those for data. With 60% of 503s, the p99 was 12.5 s, and 2.6 s with the default mix.

## The miss under a limit

The limit is 5 a second because one daemon of this size misses its cache only 14 times a second. The paced rate is 4 a second and the polls add 1, so the daemon's lowest
rate is the whole limit. With the default mix the limit was 3 a second, below that rate, and the daemon took it for random throttling and sent 4.6 times as much. [The attempts](store-policy.md) on a limit's
excess all kept that lowest rate. A lower one was not tried.

The cached lookup's long wait was not profiled. A checkpoint makes its reader download metadata behind the queue of uncached lookups, and a throttled poll can make it wait for freshness. Either would explain it.

## What the benchmark found

- A silent outage was never detected while reads of missing chunks overlapped; see [long outages](long-outages.md). Before that fix, the slowest cached lookup took 47 s.
- In a silent outage, a query for a missing chunk failed after up to 34 s, of which 14 s are the detection.
