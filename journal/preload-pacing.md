# A share's preload yields to requests

## The problem

Two minutes after a third of 30 machines were lost, the others took over their shares, 3.3 GB each, and the request p99 exceeded 3 s
([time-breakdown.md](time-breakdown.md)). A second run, of `157215db`, showed which resource was short. These are windows of 10 s:

| Seconds after the loss | The median machine: p99, ms | Its busy cores, with stolen time | Received, MB/s | p99 of a receipt's wait for a peer or the store, ms |
|---|---|---|---|---|
| 10 to 120 | 31 to 154 | 37 to 57% | 3 to 7 | 74 to 106 |
| 120 to 160 | 723 to 1,750 | 80 to 92% | 68 to 82 | 114 to 148 |
| 170 to 220 | 28 to 197 | 40 to 58% | 3 to 6 | 29 to 54 |

So a megabyte that a machine receives, and one that it sends, cost it about 25 ms of CPU time. A third of that is in the daemon's process.
**My first guess was wrong:** I expected that misses queued behind the preload, on the link or for download slots. Their waits hardly changed.

**The limit.** A repair needs about 80 CPU seconds of each machine. It can only be spread: at a tenth of four cores it takes 200 s.

## Decision

A daemon that has requests, from a client or a peer, keeps one small batch in flight, and then pauses in proportion to that batch's duration.

- A batch is in flight for at most half of the time. That leaves a part of the scarcest resource, also of one that is not measured, such as a link or the sender's cores.
- That share falls to 4% as the busy share of the cores rises from 30 to 60%. The busy share is that of the process's CPUs in `/proc/stat`, with stolen time, or that of the
  container's quota in cgroup v2 if it is higher. It includes the kernel's work and other processes. Under a quota of cgroup v1, only the first rule applies.
- A pause has at most 250 ms, so a saturated machine still gets 1 MiB for each pause and batch.
- Chunks that have lost both owners come first, as before. They come from the store, in batches of 4 MiB. Second copies come from peers, in batches of 1 MiB,
  which take 4 of the 16 background requests to peers. Before, 256 chunks queued for those 16, and a checkpoint's hints queued behind them.
- **A share of which less than a quarter is cached is cold, and is not paced until it is complete.** That covers a start and an import, and not the loss of half of the members.

| Option | Outcome |
|---|---|
| A thread priority | Not built. Two thirds of the cost are outside the daemon |
| The run-queue delay of the daemon's threads | Not built. It omits stolen time, and no run had recorded it, so I could not choose a threshold |
| A fixed rate | Not built. It would be too slow for fast machines, and too fast for those that decide the p99 |
| Pacing every second copy, also in a cold start | Not built. By arithmetic, the whole preload would take half as long again |
| The pause starts to grow at 40%, and is longest at 70% | One run, with a p99 of 67 ms on a disturbed machine. By the fleet's costs it would settle at 53% busy, where the fleet's windows already had 107 to 150 ms |

## Measurements

Six daemons on one machine, with 1.6 GB of `tenant_fleet` data and the store's realistic profile. The measured one has four readers at 220 requests a second on four cores. All its traffic passes
a proxy on those cores, which has one queue and uses 8 ms of CPU time for each MB, in place of the tunnel. Two of the daemons are killed. The runs alternate, at load averages of 65 to 115 on the other cores.

| | Before | After |
|---|---|---|
| Request p99 between the loss and the repair, ms | 48; 56; 52 | 42; 25; 32 |
| **Request p99 during the repair, ms** | 172; 102; 178 | 29; 34; 43 |
| Busy cores during the repair | 66; 65; 73% | 45; 46; 48% |
| Duration of the repair, s | 5.0; 6.0; 6.0 | 12.4; 13.1; 12.5 |
| Duration of the cold start, s | 12.0; 14.6; 13.2 | 11.8; 12.4; 13.4 |
| Request p99 in the cold start, ms | 170; 271; 240 | 498; 229; 240 |

"After" also has [the batched lookups](daemon-cpu.md), which the first row shows. This machine's repair takes fewer cores than the fleet's, so its old tail is the receipts' wait on the proxy, and not a queue of all requests.
By the fleet's costs, a median machine will settle at about 49% busy and 14 MB/s, and repair for 4 minutes instead of 45 s. That is calculated.

## The cold start

A daemon waited for each batch of 64 MiB before it started the next. It now has a sliding window of that size. One daemon that owns everything, three runs each:

| Batches in the window | MB/s | Store requests | MB/s through the proxy |
|---|---|---|---|
| One (before; two series) | 516 to 629 | 868 to 903 | 77 to 103 |
| Sixteen | 767 to 895 | 1,572 to 1,590 | 90 to 97 |
| Eight, in a window of 32 MiB | 458 to 492 | 1,471 to 1,579 | 93 to 101 |
| **Four** | 553 to 705 | 1,061 to 1,114 | 70 to 91, against 77 to 86 in the same series |

**The barrier costs little where the link or the cores are the limit,** as they were in the fleet. Small batches nearly doubled the requests, because parallel writers interleave a file's chunks
in the objects, and only the chunks of one batch share a request. In a large group, a member's runs are far apart anyway.

Without the barrier, the proxy's queue stayed full, and 5 to 43 requests to peers failed, against 0 to 8 before. The window is therefore halved while a client's read waits for a download.
That gave 0 to 13, against 3 to 40 for the old code in the same series, so the gain is within the noise.

## What a checkpoint waits for

A reader serves a new checkpoint once the daemon's preloads have ended ([checkpoint-preload.md](checkpoint-preload.md)). A share's preload never counted among those. It only delayed them, by its queue.
The resident set's first download did count, for its whole duration. A checkpoint now waits for the resident chunks that it has rewritten, which have their own queue, and for the others only
if they fit the downloads in flight, 128 MiB by default. That has a test, and was not timed.

## Costs, and what stands in the way

- A repair takes several times as long, and the affected chunks have one copy or none in the group for that time. So does the preload of an import that less than quadruples a volume.
- A daemon that joins a warm group with an empty disk was cold too, and [is now paced](bugs/joining-peer-preloads-at-full-speed.md).
- A saturated machine hardly preloads, but still serves the others' preloads. Declining those would need a change of the peers' protocol.
- The cost of a byte is unchanged. In the daemon it is spread over TLS, three copies, the hash and the page cache, and none that could go has over 5%.
- Machines whose host steals a third of their cores exceeded 300 ms before the repair began, and pacing cannot help them.
