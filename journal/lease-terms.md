# Every snapshot gets its lease duration

## Problem

Four inputs gave a client a snapshot that was collected, or about to be, within its 30 minutes:

| Input | Result on `69b2e59` |
|---|---|
| `snapshot delete` and `gc` during `export`, `verify`, `restore` or a mount of that snapshot | "object is damaged: it is missing from the bucket" |
| A reader's PUTs get 403, and its GETs succeed | `latest` resolves until the lease ends, and then blocks for minutes |
| Every request of a reader gets 403 | The old snapshot is served past the end of its lease, with no error |
| `snapshot create` is suspended for 41 minutes while its check of the name is in flight | It confirms the old manifest, because its reader has taken a *new* lease |

The cause is shared: a snapshot did not know which lease covered it. The code asked whether the process had
*a* valid lease.

## Decisions

**A snapshot holds its lease term.** A term is one lease id, from its first PUT until it ends. Expiry is then a
property of the snapshot, and `snapshot create` has no second value to pair wrongly. Storing the lease id in the
reader's head would have fixed only the fourth input.

**Reads under an ended lease fail.** This reverses a decision in [leases.md](leases.md). Such a read was right or
an error, but which one depended on the cache, and a reader without access served one row for 37 minutes. The
cost: after a suspension of over 35 minutes, a read fails until the next poll, even if the volume is unchanged.

**A poll confirms, and a request gets, only a snapshot with the whole duration left.** The holder relies on a lease
for 35 minutes, so this tolerates 5 minutes without a renewal. Refusing only the request was not enough: the Python
client opens cursors on the strength of `freshness.json`. An outage is exempt, because the old snapshot is promised
to stay readable through it. A short `--lease-duration` now needs a PUT and a GET to fit into a sixth of it.

**The lease of a named snapshot protects one version.** The stored format could not change. Options:

| Option | Why not |
|---|---|
| An ordinary lease on the snapshot's version | It protects every later version too, so a mount of last month's snapshot stops all collection |
| A private copy under `snapshots/` | Readers may not write there, and the copy of a killed process never expires |
| `snapshot delete` leaves a 40-minute lease | It stops all collection for that long with no reader at all, and a longer export still fails |
| A new key form | A released collector ignores it, and deletes the data |
| A reserved `writer_epoch` | A released `restore` takes it for a running writer |
| **A suffix of `host`** | Chosen. A released collector protects more than it must, and `status` explains itself |

A released `snapshot delete` and `gc` spared the objects of a new mount, and its `status` listed the lease.

**The collector lists the leases twice.** It must read leases before named snapshots for `snapshot create`, whose
protection moves from a lease to a snapshot. For a reader of a named snapshot, it moves the other way. With one
listing, the model loses data in 15 steps. The second listing downloads only new leases. A released collector keeps
that window: a mount and a delete between two of its requests.

## Cost

Seconds, at 100 ms for each request, with the two builds alternating. The second listing and the
[rollback check](rollback.md) add one round trip each to a round, and the sweep no longer overlaps the reads.

| | `69b2e59` | Now |
|---|---|---|
| `export --snapshot` of 4 MB | 0.27, 0.27, 0.30 | 0.65, 0.61, 0.61 |
| `gc` | 0.76, 0.77, 0.76 | 0.97, 0.98, 0.97 |
| Mounting a writer | 0.57, 0.56, 0.57 | 0.57, 0.57, 0.57 |
| Unmounting a writer | 0.77, 0.76, 0.75 | 1.07, 1.08, 1.07 |

## Model

The model had missed the fourth input because it read the name before the lease, and stopped the reader after its
first poll. It now runs both concurrently, and finds that race in 28 steps. With the second listing, the states are:
reader 5,835,413; writer 2,374,321; `snapshot create` 3,328,222; named-snapshot reader 3,215,647; name reuse 237,929.
