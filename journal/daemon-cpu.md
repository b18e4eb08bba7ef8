# The daemon's work for a checkpoint and for a commit

## The problem

On 30 machines, each daemon used 0.4 CPU seconds in the second after a checkpoint, and 0.32 to 0.68 ms for each request ([time-breakdown.md](time-breakdown.md)). A trace of
the socket showed that requests cause little of that: only a receipt reads through the daemon. At 100 requests a second, most of its calls came from the four processes'
replay of each commit: 24 digests of the WAL, and about 50 reads. A profile had index lookups and their allocations at the top, after the kernel's wake-ups.

Each key of a lookup had its own future, searched about 30 layers by itself, and locked the table cache for each candidate table. All threads share that lock and one malloc arena.

## Changes

1. **A batch of lookups visits each layer, table and page once.**
2. **A page is decoded only up to the key.**
3. **A reader's snapshot keeps its last MiB of reads of headers and the WAL, and its last digests.** Both replicas scan a commit and then replay it, so a process read it four times.

An index of 400,000 chunks in 31 layers. Four tasks on four cores run the same lookups at once. Three alternating runs for each change, without link-time optimization, on a loaded machine:

| Time of each task | Before | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| The 16,384 digests of a checkpoint, ms | 125 to 270 | 10 to 19 | 6.4 to 11 |
| A share of 26,667 chunks, ms | 384 to 1,097 | 21 to 54 | 14 to 22 |
| The digest of a full WAL, ms | 1.6 to 2.6 | 0.04 to 0.05 | 0.05 |
| One key, µs | 28 to 87 | 28 to 63 | 17 to 34 |

Six daemons with 1.6 GB of `tenant_fleet` data. The measured one has four readers at 400 requests a second on four cores, for 54 s with two checkpoints:

| | Before | Change 1 | All three |
|---|---|---|---|
| The daemon's CPU time for each request, ms | 0.264; 0.280; 0.271 | 0.223; 0.220; 0.221 | 0.195; 0.202; 0.198 |
| Digests of the WAL for each commit | 24 | | 8 |
| Reads a second, at 100 requests a second | about 68 | | about 28 |

Changes 2 and 3 were not separated there, and the later builds also have other changes of the reader. This index has 7,000 chunks, so a full-size one should gain more.
Change 3 costs up to 1 MiB for each snapshot, and [16 MiB for a process](bugs/recent-reads-grow-with-the-volume-count.md).

## Options not taken

| Option | Why |
|---|---|
| Digests that follow the changed blocks, or that the processes share | The digests now take under 10 ms. A cache across versions would risk a wrong answer for that |
| A selection of the share that follows the changed blocks | The whole selection of 42,000 chunks takes 40 to 60 ms in a daemon, and yields after each 1,024 |
| A faster sweep of the disk cache | It takes 150 ms each 45 s with 400,000 chunks, and yields |
| A buffer under TLS, which reads a chunk with 27 calls | All reads of the peers' replies take under 2% of the daemon's time, and it would need 64 KiB for each connection |
| One encoding of the manifest for all processes | About 1% |

## What stands in the way

After change 1, a checkpoint took 250 ms of the daemon's time: 50 to exchange chunks with peers, 30 to write them to the disk cache, 25 to send blocks to the readers, and 20 for lookups.
The rest of its time is as flat. Nearly half is in the kernel, which switches threads about three times for each call on the socket, at 140 µs of the daemon's CPU time for each switch on average. The copies alone would take
about 0.03 ms for each request (estimated from about 100 MB/s of copies at 10 GB/s), so the daemon is not within twice its limit. Fewer calls need shared memory between the daemon and its readers.
