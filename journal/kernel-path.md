# The path between the kernel and the mount

## Problem

Three targets were missed for what looked like one reason, the cost of a FUSE request: a sync of 8,000
blocks, a load of 1 GB, and warm scans with plain `ATTACH`. Nothing showed how much of that cost was
the kernel's. `pailfs-fuse-floor` now does: one file with direct I/O, on the same `fuser` threads, that
serves reads from memory and discards writes. `large-sync` and `scan` report it as "FUSE floor".

"Idle VM" below is 32 EPYC cores with Linux 6.18. "Shared VM" is 10 cores of a busy one with Linux 7.3.

## 1. Large syncs: reply first

In a profile, over a quarter of the FUSE threads' time was wake-ups and context switches. A write paid
for three wake-ups in a row: a FUSE thread, the task that hashes the chunk, and the caller. It also
paid for a second copy, out of `fuser`'s buffer. Seconds for the 8,000 `write` calls, two runs each:

| | Idle VM | Shared VM |
|---|---|---|
| Before | 2.43, 2.60 | 1.83, 1.98 |
| Reply after the copy, before the task is woken | 2.31, 2.40 | |
| Reply before the copy | 1.55, 1.64 | 1.48, 1.50 |
| Only a busy poll of 200 µs after each write | 1.88, 2.04 | 1.58, 1.59 |
| **Reply before the copy, and the busy poll** | 1.33, 1.39 | 1.38, 1.47 |
| The same with one FUSE thread | 1.34, 1.42 | 1.40, 1.42 |
| Reply before the copy, with four threads | 1.50, 1.56 | |
| FUSE floor, one thread | 1.07, 1.08 | 1.00, 1.20 |
| FUSE floor, 16 threads | 0.58, 0.59 | 1.57, 1.62 |
| A file on tmpfs | 1.01, 1.02 | 1.63 (one run) |

A plain write-behind would weaken the semantics: an acknowledged write could still time out on a full
upload buffer, and a read would then return the old block. So the early reply is given only to a write
that can no longer fail. It covers exactly one chunk, and gets the file's lock and its share of the
buffer without waiting. The chunk enters the file's changes before the reply, as a slot without
content, and a read or a sync waits for the slot as it already waited for compression. Every other
write takes the old path.

The busy poll runs only when two writes are under 400 µs apart, so a commit does not pay for it. It has since been [deleted](mount-safety.md).

`scripts/benchmark large-sync load --repeats 1` on the idle VM, old and new alternately:

| | Before | After | Floors in the "after" runs |
|---|---|---|---|
| Write and sync | 2.87, 2.75, 2.78 s | 1.70, 1.73, 1.78 s | raw PUTs: 0.71, 0.77, 0.83 s |
| Ratio to raw PUTs | 3.5, 3.2, 3.2 | 2.4, 2.2, 2.2 | |
| The `write` calls | 2.55, 2.42, 2.42 s | 1.35, 1.41, 1.42 s | FUSE: 0.57-0.61 s; tmpfs: 0.95-1.09 s |
| Peak RSS | 478-525 MiB | 604-643 MiB | |
| Mount CPU | 6.4-7.2 s | 6.2-7.3 s | |

The target of 2 is still missed, by about 0.2 s. The sync's 0.33 s is the last object and then the
manifest; the raw PUTs have no such second step. The writes take 1.4 times as long as on tmpfs, and 2.4
times as long as on the FUSE floor, so this is not yet the kernel's limit on Linux 6.18. We did not find
out why the floor is so much faster there with 16 threads than with one.

What did not help:

- **Fewer threads**, for warmer caches: no gain once the reply comes first.
- **A larger upload buffer, or no disk cache** (shared VM): 1.39-1.42 s with `--memory-limit 2GiB`
  against 1.42-1.45 s, and 1.51 s without the disk cache. The buffer was not varied on the idle VM.
- **The kernel's writeback cache** was not built. It can be no faster than tmpfs, and would let a sync
  publish a part of a block.

A trap: in a VM that returns free pages to its host, the first touch of a page is so slow that one
build's write and sync took twice as long as another's, all of it in `post_alloc_hook`. The comparisons
of variants above touched 6 GB before each run, except the floors on the shared VM.

## 2. Load

| Excess over a local file, idle VM | Before | After |
|---|---|---|
| Three alternating runs | 2.0, 3.4, 3.4 s | 1.7, 2.2, 2.0 s |

That is at the target of 2 s, not safely under it. `strace` divides it. DuckDB makes seven syncs, one
after the other, which took 1.11 and 1.14 s in two runs: two of about 0.3 s after the bulk writes, and
five of one round trip. No request in them is avoidable. The 4,390 writes take 1.9 s against 1.4 s on
tmpfs, spread over four threads, which explains about 0.1 s more. The rest is not explained. DuckDB's own
user time was higher on the mount (48-50 s against 40-45 s), but two local runs on pinned CPUs took 43
and 55 s, so the shared VM could not settle that.

## 3. Warm scans: the limit is direct I/O

`scripts/benchmark scan` on the idle VM, three runs, each the median of three, in ms:

| | Local file | FUSE floor | pailfs |
|---|---|---|---|
| Q1 | 286, 249, 229 | 302, 353, 308 | 365, 380, 334 |
| Q3 | 224, 250, 210 | 274, 291, 272 | 333, 357, 327 |
| Q6 | 101, 129, 114 | 159, 172, 167 | 198, 226, 204 |
| Ratio of the medians | | 1.24, 1.22, 1.46 | 1.47, 1.49, 1.79 |

A file system that does no work misses the target of 1.15 too. pailfs adds about 20% to it; a quarter of
its CPU time goes into reading and verifying blocks from the disk cache. Nothing was changed, because
nothing paid:

| Tried | Q1 / Q3 / Q6 | Without it | Mount CPU |
|---|---|---|---|
| Busy poll of 100 µs after a read (idle VM) | 345 / 327 / 198 | 356 / 325 / 204 | +45% |
| The same for 1 ms | 363 / 322 / 189 | the same | +100% |
| Four FUSE threads | 346 / 325 / 186 | the same | equal; but it limits other readers |
| XXH3 with AVX2, from `twox-hash` (shared VM) | 326 / 332 / 193 | 330 / 328 / 191 | equal |
| No purging in the allocator (shared VM) | 309 / 291 / 179 | 303 / 308 / 185 | equal |

Only the page cache can meet the target. Choosing it for each open was considered, and not built. The
mode is fixed when the file is opened, before the mount knows what will be read, and a mount that is
warm for one query is cold for the next: here it holds a fifth of the file. A wrong guess brings back
the [doubled cold scans](prefetch.md). The safe rule, page cache only if every chunk is cached, would
not apply to this benchmark, and each new snapshot would start with an empty page cache anyway.
DuckDB's prefetch, which the Python client sets, hides the cost of the requests.
