# Maintenance with many named snapshots

**Problem.** Each round of collection downloaded every named snapshot for its version. With 1,000, `close()` took 5.7 s.

| Option | Why not |
|---|---|
| One conditional object with all names | Constant work, but if it is lost, the collector deletes the data of every snapshot |
| The version in the key, `snapshots/NAME/VERSION` | Needs a new protocol for unique names, and leaves the snapshots of an upgraded volume slow |
| A cache in memory | `pailfs gc` and each new writer still download everything |
| **A stored cache, checked against the listed ETags** | Chosen: the listing stays the authority, so a wrong or missing cache costs only downloads |

A cache keyed by size and time would need no ETag, but a delete and a create within one second have the same of both.

`scripts/benchmark history-maintenance --repeats 5`, at 50 to 150 ms a request and a load average near 50. `full` has 1,000
named snapshots and a day of history.

| Median (range) | Neither | `full` | Ratio |
|---|---|---|---|
| `pailfs gc` | 1,086 ms (987-1,233) | 1,493 ms (1,332-2,114) | 1.37 |
| `writer.close()` | 1,651 ms (1,325-1,884) | 1,923 ms (1,818-1,984) | 1.16 |
| A commit, with a restore point every second | 112 ms (105-116) | 113 ms (104-118) | 1.01 |

A run of `gc` that thins a restore point reads the leases a second time.

**Tombstones stay.** A name is a key that is reused, so a paused collector's DELETE could remove a newer snapshot of that
name. A notice that blocks the name meanwhile would block it for good after a crash. A conditional DELETE would solve it, but
`object_store` has none, and the probe would have to verify it. A tombstone is never downloaded, and 1,000 of them add one page
to the listing.
