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
| Unit of ownership | 16 consecutive chunk indexes of a file | The content hash: one GET for each chunk. Runs of 32: a request has at most 2 MiB anyway, and shares vary more |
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

