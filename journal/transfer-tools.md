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

## Not fencing a running writer

The check reads the manifest, the store's time and the leases, and the takeover then accepts only the epoch that was
checked, so a writer that opens in between is not fenced. A new writer stores its lease one round trip after its
manifest. The check therefore waits until the manifest is 2 s old. A writer whose first lease is slower than that
can still be fenced; storing the lease before the takeover would close the gap, and would change the protocol.
A killed writer looks alive for 40 minutes. A shorter limit would fence a writer that is only cut off.

## Restore

Referencing the snapshot's objects would copy nothing, but they may be retired, and a collector may already have
decided to delete them once the snapshot is deleted. Restore therefore writes through the file layer, which also keeps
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
