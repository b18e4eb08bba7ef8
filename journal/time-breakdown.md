# Where the time goes at 20,000 requests a second

The target is 20,000 requests a second on 30 machines of 4 cores, at a p99 of 70 ms, with a commit of 10,000 rows each second.

## What one machine showed

[The runner](../tools/fleet/README.md#tenant-traffic) ran with up to six daemons as processes, on 20 cores with a load average of 150 to 230 from other work.
Its latencies there mean nothing. Its CPU times do, to about 10%.

- A run through all faults had no violation in 53,072 requests, and its 728 sampled answers were right.
- A request takes 3.9 to 4.8 ms of a reader's CPU time, with 48 million orders. 120 cores then give at most 25,000 to 31,000 a second, with none left for the daemons and the network.
- The profile is flat: DuckDB 42%, libc 18% (mostly `malloc`), the extension 16%, the kernel 12% and Python 9%. No function has 4%.
- `threads` of 1, 2 and 4 gave 4.3, 4.4 and 3.9 ms, side by side. With 2, a preloaded jemalloc or mimalloc gave 3.7 and 3.8 ms. Only the host can choose those.
- The requests after a checkpoint took no more CPU time than the others.

## The question for real machines

**Do the throughput and the p99 hold when the peers, the store and 100 GB are across a network, and through faults at that rate?** One machine has neither 120 cores,
nor links, nor machines of different speeds. A smaller fleet would not answer it either: with caches of a seventh, two copies of the data need 19 machines, and
20 must remain after the loss of a third. So the run has 30 readers, six shards, a writer, a standby and a recorder.
