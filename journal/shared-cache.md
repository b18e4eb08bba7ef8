# A cache shared by the fleet

## Problem

With 7% of the database in a machine's cache, an index lookup waits for up to 33 store round trips in
series, and no eviction policy gets the p99 below one. Sixty such machines have room for the database
four times. A prototype (plain TCP, ownership by content hash) took the wide table's p99 from 4,550
to 134 ms, but only with a preload.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Membership | One record for each member. A new member lists once and probes everyone; a member that is probed by an unknown certificate reads that one record. One PUT and one LIST every 5 minutes: $5.20 a month for 60 daemons | A LIST every 5 s: $155 a month. One shared object with conditional PUTs: 60 daemons that start together need about 60 rounds. A field in the lease: a format change, and the ordinary reader policy would grant membership |
| Failure detection | Probes between peers every 5 s, which also keep a connection open | The records: they would have to be rewritten every few seconds |
| Unit of ownership | 16 consecutive chunk indexes of a file; [now 4 in its first 8 GiB](#runs-without-a-live-copy) | The content hash: one GET for each chunk. Runs of 32: a request has at most 2 MiB anyway, and shares vary more |
| Identity in the hash | The address | The fingerprint: each restart would move the share, and the old disk would be useless |
| Transport | HTTP/1.1 with hyper's pool | HTTP/2: a lookup's block would share a TCP stream with a scan's. Not measured |
| An owner that lacks a chunk | Replies 404 at once | Downloading it for the peer: saves the GETs of a new checkpoint's blocks, but a reply could then take as long as the store, and no short timeout would be possible. Not built |
| A hung owner | The second owner is asked after 20 ms without a reply header. The first request goes on to its timeout of 300 ms, which marks the member | A timeout of 20 ms: on a busy machine it would mark healthy members |
| A member that answers probes, and fails requests | The delay of its next probe doubles, from 250 ms to 60 s | Separate rules for wrong bytes and stalled disks |
| Client certificates | The handshake proves possession of the key, and the fingerprint is checked before the first request is read | Checking it in rustls's verifier, which cannot wait for the bucket. At most 256 failed lookups reach the store between two refreshes |
| Store handle | One of its own for the records | The volume's: a policy that denies `peers/` would make the store count as unreachable |

The rejected options were judged by arithmetic or by reasoning, and were not built.

## Measurements

`scripts/benchmark shared-cache`: 60 daemons on one machine of 32 cores, with the store at 50 to 150 ms.
The floor is a daemon whose cache has the whole database, with the same requests at the same time.
A peer is a loopback away; between two machines, a block takes 5 to 8 ms.

Each figure is one run, at a load average of 76 to 92 from other work, so the floor matters more than the target.

| Request p50 / p99, ms | 60 peers | One killed | One hung | Target p99 |
|---|---|---|---|---|
| Zinfandel, 900 requests in each phase | 14 / 52 | 17 / 54 | 18 / 48 | 35; 70 with a failed peer |
| Its floor | 14 / 63 | 16 / 45 | 17 / 49 | |
| Zinfandel, a second run of 570 | 15 / 41 | 17 / 50 | 15 / 44 | |
| Its floor | 14 / 38 | 16 / 51 | 17 / 57 | |
| Wide, 180 requests in each phase | 16 / 358 | 19 / 339 | 15 / 275 | 60; 120 |
| Its floor | 11 / 45 | 14 / 85 | 11 / 60 | |

- Zinfandel is at its floor. A killed or hung peer cost at most 3 failed requests in these runs, and no visible latency.
- The wide table misses its target. Every chunk of its first phase came from a peer, 27 for each request, and
  DuckDB read them one at a time: these runs had no parallel row fetch. That the slow requests are the joins,
  with three times the reads, is inferred.
- An earlier wide workload, whose joins did not use the indexes, had a p99 of 599 to 694 ms over a floor of 400 ms. At 37
  requests a second instead of 12, its queue grew without bound, at 1,150 chunks a second from peers.
- The 60 daemons started and preloaded in 7 to 13 s. They downloaded 1.13 to 1.27 times the stored bytes for two copies,
  because the second owner usually copies from the first. A peer used 1 to 2% of a core.
- Up to 104 chunks in a phase came from the bucket. They are probably those of a new checkpoint: an owner without
  clients polls only every 10 s.

## A new checkpoint

An owner preloaded a checkpoint only after its own poll, up to 10 s later if it had no clients. Until then, every reader took its
blocks from the bucket, on the request path.

| Option | Outcome |
|---|---|
| The owner downloads a chunk when it is asked for it | Not built. It loses coalescing, keeps the round trip on the request path, and rules out a short timeout |
| The daemon withholds a new snapshot until the owners have it | Not built. It would enter the freshness rules |
| **The first miss under a new checkpoint asks all owners to preload it, and reads of its chunks wait for them, for at most 1 s** | Chosen. An owner that is behind polls once. In a trace, all 14 owners were done after 0.4 s |

Zinfandel with 60 daemons, one run each of 31 s for each phase, at load averages of 24 to 49. The floor has everything cached.

| Request p99 (floor), ms; chunks from the bucket | 60 peers | One killed | One hung |
|---|---|---|---|
| Before | 113 (45); 25 | 37 (38); 98 | 40 (31); 89 |
| The owners' preload alone | 199 (61); 1 | 50 (45); 5 | 86 (49); 1 |
| With [the reader's wait for its hints](checkpoint-preload.md) | 48 (42); 0 | 42 (41); 0 | 45 (44); 0 |

**The preload alone made the p99 worse.** The guess was that the open, which waits for the owners, would be enough. But all daemons then fetch their hints
from the same few owners at once, and the reader had already switched, so its requests waited in that burst. The reader's wait was not measured without the preload.

Three further changes came with it, and were not measured separately:

- A request that no client waits for has 1 s more before its hedge and its timeout, so a busy owner neither gets it twice nor counts as failed.
- Half of the members send such requests to the second owner first.
- A chunk that the bucket has in at most half of its size is requested compressed. The owner compresses it for each request.

The costs: a checkpoint is served up to 1 s later, which happens while a hung member is not yet marked. Both owners download a checkpoint from the bucket.
A small import counts as one, so the first preload downloaded 1.65 times the stored bytes instead of 1.23.

## Clients that are not members

A review found two ways in which they delayed members. Both have a test that fails on the earlier code.

- The accept loop waited while 256 connections were unauthenticated, so idle ones blocked it for 3 s at a time. A new connection now
  replaces the oldest one of the source address that has the most.
- After 256 failed lookups of unknown certificates, a new member was refused until the next refresh, 5 minutes later. Such a refusal now
  causes an early refresh, at most once in 5 s. It does not renew the 256 lookups, so a flood costs one PUT and one LIST in 5 s.

## All schemas and failures

One run each, at load averages of 50 to 73 on 32 cores, so no absolute target could be met. The message threads were added after all tuning.

| Request p99 (floor), ms | 60 peers | One killed | One hung | One partitioned | One daemon; beside a scan |
|---|---|---|---|---|---|
| Wide | 135 (86) | 247 (118) | 197 (110) | 201 (72) | 779; 817 |
| Message threads | 104 (58) | 110 (66) | 89 (53) | 130 (45) | 686; 722 |

After the kill, 94 of the wide table's 3,591 chunks came from the bucket. With so few runs, shares vary widely, so some second copies probably did not fit.

`peer-throughput --time-scale 0.4` was inconclusive at that load, since the local file barely held 50 ms at the lowest rate:

| Request p99, ms, at requests a second | 25 | 50 | 100 | 200 | 400 |
|---|---|---|---|---|---|
| pailfs | 59 | 70 | 62 | 209 | 3,450 |
| Local file | 50 | 59 | 72 | 106 | 552 |

## When a failed member loses its share

On 60 machines, a partition of 40 s between two halves moved every share after 30 s. That downloaded 25 GB, and raised the p99 to 200 ms.
The limit is now 2 minutes, which was not measured. The cost: a dead member's runs have one copy for that long, and runs whose two owners are unreachable come from the bucket.

## Runs without a live copy

On a quiet machine, the wide table's p99 was about 185 ms in each phase in which chunks came from the bucket. The benchmark's failures accumulate, 30 s apart.
A simulation of its ownership, with the busiest members failing, separates two causes. Mean number of the 4,246 chunks that have no live copy:

| Chunks in a run | One member down | Two | Three | Of the last, with both owners down |
|---|---|---|---|---|
| 16 | 7.2 | 18.0 | 29.8 | 13.7 |
| 8 | 1.6 | 6.3 | 14.0 | 10.3 |
| 4 | 0.1 | 3.2 | 9.6 | 9.3 |

- **Second copies did not fit.** A member owned 9 runs on average, and had room for 12. The first 8 GiB of a file now have runs of 4 chunks. The limit is a chunk index, so growth changes no owner.
  Runs of 4 everywhere would multiply the GETs of a 2 TB preload by 2 to 4, where shares are even anyway.
- **Both owners were down,** since no copy was replaced for 2 minutes. A failed member now loses its share after 15 s, if at most a tenth of the members are failing. A partition between
  halves still waits for 2 minutes. The cost: a restart that takes over 15 s moves that member's share, and so does the partition of a tenth.

Only the simulation separates the two changes. `shared-cache --subjects wide`, one row for each run:

| Request p99 (floor), ms; chunks from the bucket | Load average | 60 peers | One killed | And one hung | And one partitioned |
|---|---|---|---|---|---|
| Before | 77 | 75 (41); 0 | 171 (47); 64 | 205 (40); 105 | 238 (37); 118 |
| | 27 | 61 (38); 0 | 56 (31); 0 | 77 (32); 45 | 150 (35); 55 |
| After | 77 | 75 (40); 0 | 72 (49); 0 | 79 (47); 0 | 105 (36); 0 |
| | 57 | 183 (52); 0 | 107 (56); 0 | 96 (73); 0 | 51 (37); 0 |
| | 31 | 56 (40); 0 | 54 (38); 0 | 45 (36); 0 | 47 (35); 0 |

The 183 ms came from one burst of half a second, a second after a checkpoint. Two more groups of 60 daemons ran on the machine then.

## The CPU time of a request

A wide lookup of an old row gets about 35 blocks, or 9 MB, from peers. It took 42 ms on a loaded machine, and 19 ms with everything cached. The daemon used 14 ms of CPU time for each request, in a flat
profile: Zstandard 9%, `memmove` 8%, `malloc` 8%, the disk cache's writes 7%, `recvfrom` 5%, hashes 4%, AES 4%, and handshakes 4%. DuckDB reads and checks whole blocks, so the bytes cannot be fewer.

| Change | Gain | Cost |
|---|---|---|
| Certificates on P-256 instead of rcgen's default, P-384 | Handshakes fell from 4.4% to 2.2% of the daemon's CPU time. No visible change of the p99 | None seen |
| An owner keeps its last 4 MiB of compressed replies | With the message threads, a peer's CPU use fell from 2.2% to 1.5% of a core. The p99 was 109 and 49 ms, against 78 and 54 | 4 MiB beyond `--memory-limit` |
| No `read` hints (an experiment) | The message threads' slow requests after commits disappeared, but those after the checkpoint took up to 589 ms. The p99 was 99 against 86 ms | Not kept |

The message threads' slowest requests follow commits and checkpoints, when all 60 daemons request the same index blocks. On one machine they also share its CPUs.

Zinfandel at 80 requests a second on 4 CPUs took 12.6 ms of CPU time for each request, and 10.2 ms from a local file, a ratio of 0.81 (one run, load average 95). The daemon had 0.6 ms of the
difference, the background thread 0.3, and the extension's own code 0.25, with no function above 0.2% of a request. The rest is in DuckDB, `malloc` and page faults, probably from the
replayed rows and from reloading blocks after each checkpoint. Nothing there was changed.

## A join by one listing, and notices of new versions

Each member read every other's record, so N members that started together sent N² requests. A record now also has a copy whose key contains it.
The listing shows those, and a member that gets more than three unknown certificates in a burst lists once a second instead of reading each.
The record itself stays, since only it grants membership, and earlier releases read it. Members that join more than a second apart still cost each other member one GET.

A reader that polls a new version tells the others, and those with active clients poll at once. The notice is a probe with a query, so an earlier
release answers it, where an unknown path would close the connection. A group sends about two notices a second at most, which bounds the further polls.

60 mounts that start within a second, a commit every 0.9 s, and the store at 50 to 150 ms. One run each, at a load average of 70:

| | Requests to join: GET; PUT; LIST | Staleness p50/p99, ms | Polls a second |
|---|---|---|---|
| Before | 3,920; 60; 60 | 537/1,029 | 60 |
| After | 207; 120; 174 | 125/244 | 114 |

The first poll after a commit comes early only in a large group. A writer that is a member does not announce its commits, which would help a small one.

`scripts/benchmark peer-notices` repeats that. With [one port for all volumes](many-volumes.md#one-peer-port), one run at a load average of 110 took 8.6 requests for each
member to join, and had a staleness of 132/436 ms, which includes its sampling from one Python thread. A second, at 45, took 9.1 and had 155/802 ms.
Both **miss** the target of 400 ms. A duplicate of a notice restarted the pause of 500 ms in `follow_notices` without a poll, and so delayed the next version by up to 500 ms.
It also restarted the interval in which a member announces nothing. Duplicates are now ignored. That was **not the main cause**: in alternating runs
at a load average of 45 to 70, the p99 was 691 and 794 ms before, and 617 and 786 ms after. An untested guess is that the polls after a notice align
the members' timers, so that no member polls early after the next commit.
