# Many volumes in one daemon

## Problem

Each volume had a daemon. For 200 volumes, readers needed 201 processes and 2,200 threads, and writers took 340 s to open and 544 s to close in one
DuckDB instance. Each daemon's disk cache scanned all its neighbors every second, so the idle CPU time grew with the square of their number.

## Decisions

The rejected options were judged by reasoning, and were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a session names its volume | Each open volume has a socket, and the daemon one more for opens. The session protocol and `pailfs status @SOCKET` are unchanged | A volume field in `Hello`: one descriptor fewer for each volume, but a new syntax for the status |
| Which writers share | Those of one process, and never two of one URL | All of a machine: a daemon is in its starter's control group, so stopping one service would end the writers of another, and a standby would die with its predecessor |
| Who chooses a successor's daemon | The client, from its own list of writers | A refusal by the daemon: a paused one refuses only by a timeout of 10 s |
| The proof of access | `pailfs serve` reads the manifest with its own keys. With static keys, a process's later opens send a request only, and the daemon's read is the proof. The client first compares the environment and the content of the AWS and resolver files | The same for roles, for a limited time: a process that can no longer assume its role would keep access |
| Store health, throttling and request limits | One set for each volume, over shared connections and keys. S3 throttles by prefix | One set for the daemon: one tenant's 403 or 503 would make the store unreachable for all, or lower everyone's rate |
| Memory for transfers | A volume may use the whole budget. Others then still get their equal share, within a further quarter, and always one request | One queue: a stalled volume holds the whole buffer until its timeouts. Fixed shares: a thousandth of the buffer for one large scan |
| Disk cache entries | One cache. Each record has a 64-bit partition, from SHA-256 of the URL, so a record has 24 bytes instead of 16 | A tag inside the 64-bit key hash: 10,000 volumes collide in 20 bits, and 2 TB of chunks in the remaining 44. Ownership in memory only: nothing would sweep an earlier process's dead chunks |
| Fair eviction | The clock skips an open volume that has at most its equal share of half the cache | Protecting closed volumes too: a thousand former tenants would keep almost all of it |
| A panic | The hook ends the volume's task group before the stack unwinds. An ended group sends no request and no reply | Catching it in the task alone: a sync could publish the completed part of a write. Waiting in the hook for the group's other tasks: one can need a lock that the panicking thread holds |
| The bucket's probe | A success serves the daemon's volumes for an hour. Others wait at most 3 s for a running probe | Sharing failures, or the flag for ETag quotes: one volume's refusal would reset it for all |

The cache's subdirectory is named after the daemon's first volume, so a daemon with one volume still adopts the cache of a mount or of another role.
One with several volumes leaves a marker, by which its successor finds the directory whichever volume it starts with.

## In the host process

- One lock serialized all attaches of writers in an instance. It is now one for each name and one for each URL.
- Each open and close of a writer searched `/proc/self/fd` several times for the log of the process's writers, and parsed all of it, under one lock. The
  descriptor and the records are now kept. An open still sends one entry for each unclosed writer of its process, which is quadratic with a small constant.
- DuckDB starts four `async_threads` for each core. The daemon prefetches a scan, so they gain nothing. Seconds for a cold query, in three alternating runs at a load average of 70:

| `async_threads` | 0 | 8 (chosen for `open_reader`) | 16 | 128 |
|---|---|---|---|---|
| Two columns of 16 million rows | 0.66-0.73 | 0.56-0.71 | 0.65-0.87 | 0.71-0.82 |
| A filtered scan | 0.40-0.51 | 0.43-0.57 | 0.47-0.51 | 0.44-0.59 |
| A range of 3 million rows | 0.24-0.28 | 0.24-0.26 | 0.23-0.25 | 0.26-0.27 |

A writer keeps DuckDB's default, because it can load remote files that no daemon prefetches.

## Measurements

`scripts/benchmark many-databases`, at 50 to 150 ms, one run each on 12 cores that other work shared, at a load average of 53 to 73.
Release `217cbbd` ran with 50 volumes only, because of its threads. The idle periods were short, and preceded dormancy.

| | `217cbbd`, 50 volumes | 50 volumes | 1,000 volumes |
|---|---|---|---|
| Daemons; their threads | 100; 2,042 | 2; 47 | 2; 46 |
| Create and open the writers, s | 50 | 2.2 | 27.5 |
| Open the readers, s | 0.93 | 0.79 | 10.3 |
| Close the writers, s | 3.0 | 2.9 | 46.8 |
| Memory for each database, with both DuckDB instances, MiB | 19.5 | 7.4 | 3.1 |
| Descriptors of the daemons | 2,894 | 602 | 9,788 |
| Idle CPU, cores | 0.28 | 0.08 | 1.5 |
| Request p99, ms: an active database; an idle one's first | 8.9; 150 | 5.2; 156 | 6.9; 149 |
| All answer after the readers' daemons are killed, s | 0.96 | 0.59 | 4.8 |

Opens and closes wait for round trips: each of the 32 threads takes about 9 for an open, and 15 for a close. In a profile of the writers' daemon
with 1,000 volumes, a fifth of the samples were in `malloc`, which has [one arena](allocator.md), and a quarter in the kernel's scheduler. The gains of the changes were not timed separately.

After 720 opens and closes of a writer and of a reader, with `--memory-limit=16MiB`, both daemons had grown by at most 2 MiB, and had no further descriptor.
At the default limit they first grew by 270 KB for each cycle, which looked like a leak. It was the chunk cache, in which a closed volume's entries stay until they are evicted.

## What failed

A client that knew a daemon's name retried at once when that daemon disconnected it. A daemon that another process had just started does so until it is
ready, so all ten attempts could pass within a millisecond. A retry now asks whether the daemon is ready, and otherwise runs the election, which waits.

## Shares of the caches in memory

The chunks, tables in memory follow the disk's rule: no entry of a volume within its equal share of half the cache is evicted. The cache
crate's pinning does that. A pinned entry that is never reused would stay in the 30% that holds prefetched chunks, so its insertion counts as a reuse.
In a unit test, a volume with 60 of 100 entries keeps exactly its 25 through another's 5,000 reused ones. With a thousand volumes a share is less than one chunk,
and the disk cache's share is what protects them. A cache for each volume was rejected: one busy volume could then use only its share. The cost was not timed.

## One peer port

The certificate, the port, the connections, the probes and the limits on requests belong to the daemon. Membership belongs to the volume: its proof is a
record under the volume's prefix, as before. Each request has a header that names its volume, and is checked against that volume's records.
A release without the header is served the volume in which it has a record. The options were compared by reasoning.

| Option | Assessment |
|---|---|
| One list of members for the bucket | One PUT and one listing for all volumes, but it proves access to no volume, and a tenant's policy cannot write it |
| A secret in each volume, proved on the connection | Needs only read access, which must not make a member: members are trusted. A revoked member keeps the secret |
| A connection for each volume and peer | The least code. A thousand volumes and 60 peers need 60,000 connections, and 12,000 probes a second |
| **Records for each volume, over shared connections** | Chosen. Each volume costs a PUT and a listing every 5 minutes |

- A member of one volume gets 403 for another, which ends its membership there and is no failure of the daemon. It also gets 403 after 2 s without
  the read of its record, so that one volume's throttled prefix does not time out the probe that all volumes share.
- A daemon with several volumes cannot tell which one has the record of an unknown `217cbbd` daemon, and admits it only after that volume's next listing,
  within 5 minutes. Until then the older daemon reads from the store. A lookup in each volume would let any client cause a thousand GETs.
- File ids are counters, so the first blocks of all volumes had the same two owners. In format 3 the volume id salts the choice.
- The volume held its peer source, which held the volume. That cycle was harmless only while the process ended with its volume.
- In a burst, a client that the listing lacks gets no GET. Hedged GETs had exceeded the bound on those requests.

## 2,000 volumes, and 14,000 attaches

One run of `many-databases --scale 2`, on 8 cores that a compiler and tests shared, at a load average of 110 to 150. A hard limit of 20,000 descriptors
admits 2,500 volumes, so the limit of 16,384 has not been reached.

| | 1,000, above | 2,000 |
|---|---|---|
| Create and open the writers; open the readers; close the writers, s | 27.5; 10.3; 46.8 | 61; 34; 133 |
| Memory for each database, MiB | 3.1 | 2.1 |
| Threads of both daemons; of both DuckDB processes, while dormant | 46; not recorded | 38; 105 |
| Request p99 of an active database, ms | 6.9 | 1,192 |
| All answer after the readers' daemons are killed, s | 4.8 | 52 |

Memory and the writers' opens are linear. The other times are not, and the run cannot tell the product from the load: it needs a repetition on an idle machine.
Its idle period cost $0.19 a month and 0.19 cores. That period starts after 90 s, before the readers' leases are released and the writers' rounds have ended.

A readers' daemon with `--memory-limit=16MiB` had 23.4 MiB after 2,000 attaches and detaches, and 24.5 MiB after 14,000, with no further descriptor. That is 100 bytes
for each, mostly in one step. Its cause was not found.

## Not done

- There was no limit on the requests of all volumes together, until [a later change](bucket-limit.md).
- A volume with peers does not become dormant, since its share must stay current for the others.
