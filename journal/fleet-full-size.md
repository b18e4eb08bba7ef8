# 100 GB, 400 readers and 60 machines at once

[The earlier runs](fleet.md) had either 60 machines with 28 GB, or 100 GB on one machine. One machine's disk and link held
the store. `docs/performance.md` has the current figures. Each number here is from one run, on virtual machines whose
processors differ by up to a factor of 2, and whose network is a tunnel that uses their cores (round trip: 3 ms).

## The store on several machines

| Question | Chosen | Rejected by reasoning, not built |
|---|---|---|
| Who picks the shard | A router on each client's machine, by the key's hash | One central router: its link is the old limit. HTTP redirects or a client that knows the shards: the product would have code for a test |
| Where latency and faults apply | On the shards. The router broadcasts control commands | In the routers: a paused request must survive its client's machine |
| Listings and bulk deletes | One shard applies faults and counts; the others get a bypass header | Faults on all: at 50% throttling, one listing in 256 would succeed on 8 shards |
| The read limit of 5,500 a second | On each shard | Divided among them: 60 machines that read one new object would be throttled where S3 would not. So a cold start can exceed one S3 prefix's rate, and did: 8,061 a second for 2 s |
| The store's clock | Each shard's own, within 41 ms of the recorder's | A time service: `Last-Modified` has whole seconds |

One loader of 8 cores wrote 100 GB in 9 to 11 minutes. 60% of that is the `INSERT`, at 87% CPU. Eight shards of 4 cores served 3.5 GB/s at the peak.

## 1. The two seconds after a checkpoint

The first run with peers was warm after 75 s, with a p50 of 14 ms and a p99 of 82 ms. DuckDB checkpoints every eighth commit here.
Half of the requests over 75 ms arrived within 2 s of one, on all four dashboards: the new replica was served before the daemon had its
blocks, and their owners did not have them either. [checkpoint-preload.md](checkpoint-preload.md) and [shared-cache.md](shared-cache.md) have the two changes.
They were measured together, on other machines, and the second build also has link-time optimization.

| From 90-100 s after the cold start to the first fault | First run | Second run |
|---|---|---|
| Request p50; p99 | 14; 82 ms | 13; 46 ms |
| p99 within 2 s of a checkpoint; 12 s or more after it | 429; 57 ms | 96; 44 ms |
| Peer misses for each checkpoint, in the fleet | 3,600 | 12 |
| Staleness p99; max | 0.9; 1.6 s | 0.9; 1.4 s |

What remains is lookups of old rows (p50 27 ms, against 10 ms for recent rows), and the two machines that scan (p99 115 to 139 ms).
A scan takes 130 MB/s from peers, and its machine is then at 75% CPU, a third of it in the tunnel.

## 2. A lost shard

At minute 17 of the first run, the provider took back a store machine, and an eighth of the objects with it. The report covers the time before:
400,257 answers, no violation and no error. Later runs have five shards of 8 cores, so that fewer machines can end a run.

## 3. A baseline that could not be compared

The first run's commit p99 was 1.39 times the baseline's, and 2.08 times without checkpoints. There were two causes, and neither was a warm reader.

- Both plain commits over 0.8 s fell into the cold start, when the shards were at 70 to 88% CPU and served 2.5 GB/s. The medians were 311 and 300 ms.
  The report now lists the warm-up's slowest commit separately.
- About every 120 commits, a checkpoint merges the new row groups and writes 125 MB, in 7 to 16 s. A baseline of 30 commits has none.
  The baseline is now a writer without readers on a second store of 100 GB, at the same time.

## 4. A partition between peers moves every share

After 30 s, each half of the fleet preloaded the other half's shares: 25 GB from the store, at 70% CPU for 10 s, with a p99 of 200 ms.
With a 60 s partition of ten machines, that raised the request cost from $125 to $185 a month, if such faults recurred every
12 minutes. The report has the cost with and without the faults.

## 5. Staleness of 13.8 s in a cold start

The second run's readers opened on a WAL of 13 MB, 10 s before a checkpoint. Half of them stayed on their first version for 10 s, while they
answered in 15 ms, at 33% CPU. Their daemons' polls were at most 4.6 s old. The first run had started just after a checkpoint, and had 4.6 s.

