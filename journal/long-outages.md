# Outages that outlast the lease

## Problem

A reader stopped answering 35 minutes into an outage, with all of its data cached, because each read and each request checked the lease.
Dormancy made that worse: a reader that had been idle for 5 minutes had released its lease, and failed at once. A reader that had been idle for
15 s had released its snapshot, and failed if its daemon had since adopted a version without downloading it.

## Reads without a lease

A lease keeps objects from being deleted, and has no part in identifying them. The manifest has each table's hash, and a table each chunk's. So a read
after the lease's end has the right bytes or an error.

| Option | Assessment |
|---|---|
| Serve only the local cache, and only in an outage | Loses the peers' caches, which hold 93% of a fleet's data. Fails the queries that are running when the outage ends |
| Wait for a missing chunk for `--sync-timeout`, as under a lease | Each such query blocks a dashboard's thread for 5 minutes, for hours |
| **Read as usual, and fail after 2 s if the store is unreachable and no local cache has the chunk** | Chosen |

A store that refuses the reads, as after a revocation of the keys, still ends them with the lease. While the store is reachable, a new request still needs a whole lease.

## The version of an idle reader

| Option | Assessment |
|---|---|
| An idle daemon keeps downloading the WAL and the hints | Costs requests and bandwidth for no user, and a checkpoint's data blocks would still be missing |
| The client keeps the manifest, and reopens it | The daemon's sweep removes that version's chunks from the disk cache, since no snapshot refers to them. A mount has no such client |
| The idle client keeps its snapshot | It would keep garbage in the bucket, and prevent dormancy |
| **The daemon keeps the last used version, detached from the lease** | Chosen. It keeps nothing in the bucket, and its chunks can still be evicted |

These options were compared by reading the code. The extension tries the used versions from the newest to its own last one, and cancels an open that
has waited for the store for 3 s. A mount's link stays at the last used version, unless it has shown or reported a later one.

## Wrong guesses

- A waking reader opened the daemon's latest version while its poll was in flight. If that checkpoint's metadata was cached and its data were not, the
  reader was stuck on it, since a version never decreases. It now waits for the poll, unless that version was confirmed in the last 3 s.
- The first version waited only if the versions differed. A dormant reader then tried to open its own version without a lease, and its two failures failed the request
  before a silent outage was detected.
- The limit of 14 s on a waking reader's request counted from its arrival. A silent outage takes 12 s to detect, so it now counts from the detection.

- In the benchmark's silent outage, no request was answered for 52 s. A data read's timeout counts as throttling if another request was answered meanwhile, and that
  throttling itself counted as an answer. So overlapping reads of missing chunks kept the store "reachable" without end. No test with cached data alone showed it.

- A dormant reader's uncached read in an outage reported that its lease "was not renewed in time". The lease had been released, and a read without one reports the lease's end in
  place of the store's error. A released term now has its own error, which includes the store's.

## Other waits

- With `max_staleness`, a request waited 30 s for the successor of a dead daemon. It now fails once that daemon has been starting for 10 s, and later requests after 2 s.
- `wait_for_change` on an idle reader made a whole request first. It now waits in the background for the poll, for 5 s or its own timeout, whichever is longer.

## Costs and limits

- Each request in an outage still waits for a poll that was sent after it arrived, since the outage can have ended. That takes about 0.6 s if connections are refused, and 12 to 15 s if the
  store is silent. `scripts/benchmark cloud-faults` reports both.
- A version that a mount has shown in the last second before an outage can lack its WAL. A new open then fails until the store is back, and an open database continues.
- A daemon that is killed in an outage has no successor until the store is back.
- The wake of a reader whose daemon is idle too opens a new version one round trip later. Its downloads still overlap the poll. This was not measured.
- An idle daemon's disk cache keeps one more version's chunks, until they are evicted or a client has used a later version for 10 s.
