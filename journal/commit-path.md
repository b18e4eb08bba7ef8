# The commit path

## Problem

A commit is durable when the manifest names its data. Done in order, that is two round trips: the
log object, then the manifest. At 50-150 ms each, the median is over 200 ms, against a target of
150 ms for a whole transaction. One slow response also delays the only writer for its full length.

Both remedies were in the [baseline](baseline.md), so each is measured by switching it off in an
otherwise equal build (`8efd760`), selected with `PAILFS_BINARY`. The machine had a load average of
47 to 158, which matters little here: the times are waits for the store. Every run is listed.

## Inline log objects

Off: `max_inline_bytes: 0` in `crates/pailfs-engine/src/options.rs`. The builds ran alternately.

```sh
scripts/benchmark small-sync commit --scale 0.1 --time-scale 0.5 --no-peers
```

| 100 samples a run, so p99 is the maximum | On | Off | Floor |
|---|---|---|---|
| 200 KB sync p50 | 111, 109, 104 ms | 206, 211, 210 ms | one PUT: 98-117 ms |
| 200 KB sync max | 160, 164, 163 ms | 305, 301, 313 ms | one PUT: 154-160 ms |
| Transaction of 5,000 rows p50 | 141, 139, 144 ms | 243, 238, 238 ms | local file: 28-32 ms |
| The same, max | 192, 220, 189 ms | 344, 332, 327 ms | local file: 46-55 ms |
| Requests for each sync | 2.26 | 2.43 | 1 |
| Uploaded for each sync | 0.53-0.56 MB | 0.23 MB | 0.2 MB |

It saves one round trip, 100 ms, and without it both commit targets are missed. The cost is 2.4 times
the uploaded bytes for back-to-back syncs: the data goes up as an object and in the manifest, and in
the next manifest too if its upload is not yet confirmed. Readers download it with each poll that
finds a new version. The limit of 1 MiB bounds both costs.

## Hedging

Off: `may_hedge: false` in `describe_call`, in `crates/pailfs-store/src/store.rs`. The emulator's
uniform latency has no tail, so no other benchmark shows a gain. `scripts/benchmark latency-tail` adds
one: 2% of responses are delayed by 2 s. The builds ran at the same time, on separate stores.

| 500 samples a run | On | Off |
|---|---|---|
| No tail: sync p99 | 164, 163, 160 ms | 164, 161, 163 ms |
| No tail: cold read p99 | 159, 158, 158 ms | 159, 159, 158 ms |
| Tail: sync p99 | 558, 524, 526 ms | 273, 2,128, 2,104 ms |
| Tail: sync max | 610, 601, 610 ms | 2,349, 2,381, 2,357 ms |
| Tail: cold read p99 | 394, 378, 417 ms | 2,091, 2,101, 2,117 ms |
| Tail: cold read max | 464, 462, 483 ms | 2,158, 2,158, 2,146 ms |
| Tail: requests for each sync | 2.30-2.33 | 2.24-2.27 |
| Tail: requests for each read | 1.08-1.09 | 1.07 |

Hedging cuts the tail by a factor of four to five for about 2% more requests, and changes nothing
without a tail. The run with 273 ms had fewer than five delayed syncs by chance; its maximum is like
the others.

A hedged sync is about 130 ms slower than a hedged read. The delayed PUT has already been applied, so
its duplicate gets a 412, and the writer has to read the manifest to learn that it won.

These figures precede the hedge budget of 5%, which [congestion.md](congestion.md) explains. A tail of
2% is within that budget.

## Large syncs

`scripts/benchmark large-sync` writes and syncs 8,000 incompressible blocks, 2.1 GB, from one thread.
Three runs on an idle 32-core VM, at `74dd646`:

| | Time | Peak RSS | Requests | Uploaded |
|---|---|---|---|---|
| pailfs | 3.21, 3.24, 3.15 s | 562-611 MiB | 253-255 | 2.1 GB |
| Raw PUTs of 8 MiB, all at once | 0.95, 0.78, 0.70 s | 2,012 MiB | 250 | 2.1 GB |
| SlateDB, WAL off | 8.2, 8.1, 7.9 s | 3,085-3,341 MiB | 295-301 | 2.1 GB |
| SlateDB, WAL on | 28.0, 27.9, 27.9 s | 9,255-9,412 MiB | 361 | 4.2 GB |

The peers' memory includes the batch, which their caller must hold. pailfs uploads each object as it
fills, so it makes the same requests as the floor in under a third of its memory.

The target of twice the floor is missed. At `489f99c` the times were 2.98, 3.02 and 2.93 s, of which the
`write` calls took 2.6 s and the sync 0.3 s, with 6.5-7.3 s of CPU in the mount. With no latency, one
run took 2.56 s. So the limit is the serial write path, at 0.33 ms a block, and not the upload buffer.
It has not been profiled. One run of `3551676`, on another machine with Linux 7.3 instead of 6.18,
took 1.78 s; the baseline took 3.1 s there, so that figure varies with the machine's state.

## The allocator is not why a large sync is slow

The suspicion was that turning off huge pages made each 256 KiB copy fault its pages in. On Linux 7.3,
three runs each took 1.81-2.01 s as built, 1.91-2.24 s with freed memory never purged, 2.19-2.23 s with
no disk cache, and 1.87-2.80 s for the baseline, which has huge pages. In all of them, about 85% of the
time is the 8,000 serial `write` calls. [kernel-path.md](kernel-path.md) has the cause and the fix.
