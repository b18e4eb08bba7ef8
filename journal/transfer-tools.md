# Import, export, verify and restore

## Problem

The commands must move a large file at half of the store's raw throughput or more, in bounded memory, and must
never fence a writer or replace a file by accident.

## Throughput

`scripts/benchmark transfer`: 4 GiB, incompressible, tmpfs, emulator at 50 to 150 ms. The command and the emulator
shared 6 cores of a machine with a load average of 45 to 95 on 32 cores. Each row is two runs, and the rows were not
alternated, so only the request counts and memory are solid. Raw is 128 parallel requests of 8 MiB.

| Variant | Import | Export | Verify | Export requests | Raw PUT, GET | RSS import, export |
|---|---|---|---|---|---|---|
| First version | 6.4-6.5 s | 4.8-4.9 s | 3.8-4.2 s | 7,500 | 3.0-3.3 s, 1.3-2.1 s | 960, 870 MiB |
| Appends in write order (kept) | 6.2-7.0 s | 4.9-5.3 s | 3.6 s | 2,100 | 2.7-3.0 s, 1.3-2.2 s | 820, 710 MiB |
| The same, 2 GiB memory limit | 5.7-6.1 s | 4.1-4.8 s | 3.3-3.7 s | 2,170 | 2.6-2.8 s, 1.4-1.5 s | 1,470, 1,380 MiB |
| An 8 MiB file | 2.3 s | 0.8 s | 0.9 s | 10 | 0.2 s, 0.2 s | |

The allocator stopped using transparent huge pages between the first two rows, which confounds their memory.

**The target is missed at this size**: import reaches 43% of raw, and export 34%.

- A test expected coalesced reads and counted 205 requests for 300 chunks. The uploader compressed each chunk on its
  own task and appended it when that finished, so consecutive blocks were scattered in their object. Each append
  now waits for the file's previous one, and sealing runs on another task so that it is not serialized. This cut
  requests by 3.5 times. The guess that it would also cut the time was wrong.
- The second guess was too few bytes in flight. Doubling them gained about 10%, which is within the noise, for
  650 MiB. The default stays at 1 GiB, and `--memory-limit` sets it.
- Import has 2.3 s of serial round trips: the store probe, the takeover, the commit and the last maintenance round.
  Without both fixed costs it runs at about 60% of raw, so it should pass one half near 10 GiB. That was not run.
- Export writes one file, and `dd` of zeros into the same tmpfs takes 2.1 to 2.3 s, which is more than the raw
  GETs. Writes to one inode are serialized, so this is the probable limit. Writing through `mmap` could lift it,
  but needs unsafe code and turns a full disk into SIGBUS; it was not tried.

Bulk reads bypass the chunk cache and the shared downloads: each chunk is read once, and `verify` needs one result
for each chunk instead of the first error.

## Throughput, second attempt

The same benchmark, with the local files on a virtual disk, on all 32 cores at a load average of 27 to 39. Three
alternating runs, `c150d26` against the result:

| | Before | After | Raw store, in the runs after | Local write, in the runs after |
|---|---|---|---|---|
| Import | 5.09, 5.01, 4.84 s | 3.51, 4.18, 3.16 s | 1.86, 2.52, 1.42 s | |
| Export | 4.73, 4.65, 5.42 s | 3.48, 2.94, 3.92 s | 1.02, 1.25, 0.98 s | 3.02, 3.10, 2.71 s |

**Import reaches 45 to 60% of raw, so it has no margin at 4 GiB. Export reaches 25 to 43%, and misses.** Neither target
can hold for a small file, whose raw transfer is one round trip.

Import has no single-threaded bottleneck: its profile is flat, and the largest item is `memmove` at 13%.

- Serial round trips were 2.3 s, and are about 1.1 s: see [command-round-trips.md](command-round-trips.md). The first
  writer of a volume also skips its last collection, since it has replaced nothing but its own tables.
- The upload buffer of 384 MiB allowed 48 requests of 0.19 s, which is 2.1 GB/s, while 256 MiB cached chunks that
  nobody reads. The buffer now has both shares. With 768 MiB, peak RSS was 1,070 to 1,120 MiB, above the limit.
  Buffers of 640, 768 and 1,025 MiB took 2.65-3.21, 2.64-2.77 and 2.64-2.89 s, with the source in tmpfs.
- Of such a run, 0.6 s precede the first upload, the uploads take 1.5 to 1.9 s with the commit, the flush takes 0.25 s, and
  the exit 0.15 to 0.3 s, probably to unmap the memory. Only the uploads grow with the file.
- The sync derived the prefetch hints from cached blocks. Import now reads those from the local file.

Export was limited by the inode lock: 21% of its CPU time was `rwsem_spin_on_owner`. Ways to write 2 GiB, from a C
program on the busy machine:

| Method | tmpfs | Virtual disk, with `fsync` |
|---|---|---|
| `pwrite`, 1 or 2 threads | 1.2-1.5 s | 1.0 s once, 7.1-7.8 s twice |
| `fallocate`, then `pwrite` | 1.7 s | |
| `mmap`, 8 or 16 threads | 0.7-0.8 s, with 3 to 9 times the CPU time | |
| `mmap` with `MADV_POPULATE_WRITE`, which reports a full disk without SIGBUS | 1.0-1.4 s | 3.2 s |
| `O_DIRECT`, 8 threads (kept) | | 0.8-1.2 s |

`mmap` helps on tmpfs only, and only in its unsafe form. `fallocate` before each direct write gained nothing (3.24
against 3.08 s). An export now takes about as long as the benchmark's `local write`, which by itself exceeds twice the raw
GETs. Even with a faster disk, 0.6 s of serial round trips and 1.2 s of downloads would leave no margin at this size.

## Throughput, third attempt

No change to the code came of it. A trace of 4 GiB on an idle machine, in seconds from the start:

| Import | | Export | |
|---|---|---|---|
| Manifest, listing, probe, takeover | 0.70 | Manifest, lease, manifest, table | 0.43 |
| Last upload starts | 2.16 | Last download starts | 3.49 |
| Commit | 2.48 | | |
| Flush and exit | 2.78 | 512 MiB of buffered writes, lease, exit | 4.18 |

The uploads take 1.7 s, against 1.26 s for raw PUTs with 1.6 times the bytes in flight. The probe could overlap the
listing, for 0.25 s, but would then write into a prefix that may hold someone else's objects.

The guess for export was that direct writes into a sparse file take the inode lock. Direct writes of 4 GiB took 3.9-4.3 s into a
sparse file and 3.9-4.1 s into a preallocated one, and 3.5-4.3 s with 32 threads in place of 8. The device is the limit.

The loopback store moves 27 to 39 Gbit/s, more than the disk and than most machines' links, so one size on it says little:

| Share of raw throughput | Import | Export | Export against a direct write of the same size |
|---|---|---|---|
| 4 GiB, loopback | 43% | 21% | 1.32 times the time |
| 16 GiB, loopback | 55% | 29% | 0.78 |
| 4 GiB, 10 Gbit/s | 77% | 82% | 1.36 |

## Memory for each block

A staged chunk takes about 300 bytes until its commit, which is 2.5 GB for a 2 TB import. Import now commits
periodically, with its files listed as unlinked. Readers see no file, and the next writer deletes them as it deletes any
unlinked file, so the format and the protocol are unchanged. Peak RSS for zero-filled blocks of 16 KiB, with
`--memory-limit 128MiB`:

| Blocks | Import before | Import after | Restore |
|---|---|---|---|
| 262,144 | 230 MiB | 188 MiB | 309 MiB |
| 1,048,576 | 445 MiB | 306 MiB | 517 MiB |
| 2,097,152 | | 368 MiB | |
| 8,388,608 | | 492 MiB | |

The remaining growth is probably the flush, which holds a decoded table for each layer that it merges. This input adds
400 layers a minute, and a real file at 2.5 GB/s adds 5.

Restore still took 280 bytes for each copied block. It changes published files in place, so it had nowhere to commit
them unseen. [sorted-batch.md](sorted-batch.md) replaced this design in both commands.

## `cp` from a mount

It runs at 0.5 GB/s. The guess was the read-ahead window of 128 MiB, but `dd bs=128k` of 3.75 GiB took 7.8 to 8.9 s with
windows of 128, 256 and 512 MiB alike, had 20 cache misses, and took 7.6 s from a warm disk cache. The limit is the
latency of each serial FUSE read, about 250 µs on the busy machine. With `bs=1M` it took 6.7 s cold and 4.2 s warm.

## Not fencing a running writer

The check reads the manifest, the store's time and the leases, and the takeover then accepts only the epoch that was
checked, so a writer that opens in between is not fenced. A new writer stores its lease one round trip after its
manifest. The check therefore waits until the manifest is 2 s old. A writer whose first lease is slower than that
can still be fenced; storing the lease before the takeover would close the gap, and would change the protocol.
A killed writer looks alive for 40 minutes. A shorter limit would fence a writer that is only cut off.

## Restore

Referencing the snapshot's objects would copy nothing, but they may be retired, and a collector may already have
decided to delete them once the snapshot is deleted. Restore therefore copies chunks, and raises the revision of each changed file, which keeps
a file's id and revision identifying its content in the readers' page caches. It merges the two chunk indexes and
copies the chunks whose hashes differ. Files are matched by name and grid rather than by id: equal hashes are equal
content under any id, and an earlier restore can have given the file a new id. One listing of `logs/` finds a
missing object before anyone is fenced.

## Verify

A scan stops at a damaged table. Verify checks the tables first, and scans a copy of the layers in which each damaged
table is replaced by a deleted range. Newer entries in that range are still checked. Older ones may be obsolete and
point to collected objects, so they are hidden, and the whole range is reported.

## Leases in a mount's status

The command could read them from the bucket, but it need not have the mount's credentials or endpoint, and would hang
in an outage. The mount reports its own lease, and a writer adds those that its collector reads each round anyway.
