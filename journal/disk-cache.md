# Disk cache: fixed-size slots instead of foyer

## Problem

A cache miss costs about 100 ms. The writer inserts a 2.2 GB checkpoint at up to 2 GB/s, and DuckDB
then reads its 8,700 blocks back one at a time. Each 1% of dropped inserts therefore adds 8.7 s, and
each 100 µs of hit latency adds 0.9 s. Readers scan at several GB/s with 256 concurrent reads. The
whole mount has 1 GiB of memory. The engine verifies every value, so this tier needs no checksum.

## Options

1. **foyer 0.22.6, one file, two flushers** (commit `3859ef7`). foyer drops inserts when its queue is
   full, so a 12 MiB semaphore applies backpressure.
2. **foyer, tuned.** That commit with `FsDeviceBuilder`, four flushers and a 15 MiB semaphore. A
   32 MiB semaphore was tried first and lost entries: it exceeds one flusher's 16 MiB buffer.
3. **Segmented ring file.** Not built. It keeps a frequently read entry only by copying it, and
   nearly all values have the same size, so its dense packing gains little.
4. **Fixed-size slots** (chosen). One slab of 256 KiB slots and one of 32 KiB slots, overwritten in
   place, with a 16-byte record for each slot and CLOCK eviction.

## Measurements

`cargo bench -p pailfs-disk-cache`, 256 KiB values, all reads from the page cache and compared with
the expected bytes. ext4 on a 32-core VM that ran other work (load average 25 to 70), so the ranges
are wide. The checkpoint rows show three alternating runs; the last three rows are one run each.

| | foyer | foyer, tuned | Slots |
|---|---|---|---|
| Insert, 1 task, GB/s | 0.77, 0.47, 2.14 | 2.80, 2.96, 2.21 | 7.65, 8.40, 8.74 |
| Insert, 16 tasks, GB/s | 0.46, 0.31, 0.42 | 4.15, 4.30, 3.22 | 2.96, 2.25, 4.45 |
| Single read, median, µs | 408, 159, 150 | 441, 371, 150 | 16, 17, 14 |
| Single read, p99, µs | 958, 2,000, 547 | 593, 650, 257 | 38, 47, 34 |
| 256 concurrent reads, GB/s | 1.7, 2.2, 1.7 | 0.7, 1.2, 1.1 | 53, 55, 57 |
| Process threads (9 without a cache) | 123, 135, 129 | 218, 174, 170 | 14, 14, 14 |
| Peak process memory, MiB | 83, 89, 76 | 114, 103, 103 | 71, 67, 67 |
| Hit ratio, Zipf reads mixed with unread inserts | 53.3% | not measured | 61.8% |
| Open, 81,920 entries | 66 ms | not measured | 4 ms |
| Open, empty, 2 TB capacity | 2.0 s | not measured | 0.4 ms |

Tuned foyer meets the insert target and wins the 16-task insert. It misses the targets for read
latency, scan throughput and thread count. From its source: a write error is only logged, so a full
disk cannot be reported; `FsDeviceBuilder` keeps one descriptor for each block (320 at 20 GiB); and
`FileDeviceBuilder` prints a debugging line to standard output.

Inserts on ext4 vary the most. Three later runs of the slots gave 1.05, 9.03 and 7.41 GB/s for one
task and 1.01, 1.66 and 1.76 GB/s for 16, with 68 to 90 MiB of memory. The cause was not isolated;
on tmpfs the same phases stay between 4.1 and 5.2 GB/s. Reads from a cold disk were not timed.

## What each part gains

| Part | Without | With |
|---|---|---|
| Read on the calling thread with `RWF_NOWAIT` (median) | 107 to 119 µs | 13 to 18 µs |
| Read tmpfs on the calling thread (median) | 162 to 210 µs | 42 to 79 µs |
| Four data files instead of one (insert, 1 task) | 2.50, 2.47, 2.56 GB/s | 1.05, 9.03, 7.41 GB/s |
| CLOCK instead of FIFO (hit ratio) | 51.9% | 61.8% |
| The newest quarter is not evicted (burst of 50 into a full, frequently read cache) | 30 remain | 50 remain |

Exempting the newest quarter did not change the hit ratio. When a write fails, the value replaces an
existing entry; otherwise a disk smaller than the capacity would keep its first contents forever. On
an 8 MiB tmpfs, all 31 entries that remained after 500 inserts were among the newest 100.

## Wrong guesses

- `RWF_NOWAIT` was expected to work for any file in memory. tmpfs rejects it, so tmpfs is detected by
  its magic number. On overlayfs, reads also go through the thread pool (median 111 µs).
- Opening a full 2 TiB cache (a synthetic index of 8.8 million entries) takes 0.9 to 1.4 s and about
  230 MiB. The duplicate check was the suspected cause, but without it the time was 0.8 to 1.1 s, so
  it stays. Both costs are proportional to the entries present, not to the capacity.

## Costs

- A value occupies a whole slot. Values of 33 to 255 KiB waste capacity, and once the large slab is
  full, small values compete for a sixteenth of it. Reconsider the ring if chunks become compressed.
- Access frequencies are not persisted, so eviction order is arbitrary after a restart.
- The capacity applied to each process, and no free space was reserved. `cache-space.md` replaces both.
