# Restore points: storing, thinning and expiry

**Problem.** A table that was dropped 20 minutes ago was gone unless a named snapshot existed. Old manifests are overwritten,
and have no time.

## Where the list lives

| Option | Why not |
|---|---|
| A list of restore points in the manifest | Fenced for free, but `pailfs gc` cannot write the manifest, so `retention 0s` would free nothing without a writer. It is also lost with the manifest |
| One PUT of `history/<version>` | A fenced writer's PUT can land after its successor has collected that version. The listing then offers a point without objects |
| A second object that records the first one's time | Detects a late copy, but every restore point of a copied prefix becomes invalid |
| **A pending object, a check of the epoch, a conditional overwrite** | Chosen: three requests a minute, and the key alone tells the collector what to protect |

The writer holds the flush lock from choosing the version until its epoch is confirmed, so the argument needs no lease and no
clock. `tools/model/src/history.rs` shows that each step and each order is needed. In series after the last round of
maintenance, these requests made `close()` 1.68 times as slow, so they now overlap its collection.

One case remains, which the model excludes and the simulation counts: a duplicate of the pending PUT *and* the completing PUT
both land after that restore point was deleted. It is then listed, and reading it can fail with a missing object. It never
returns other data. Closing that would take a tombstone for each restore point.

## Thinning

A restore point is the state from its own time to its successor's, so its age is the successor's. By its own age, the state
of a volume that was idle for a week would expire with the `DROP` that ends it.

A greedy rule (delete a point whose neighbours are close) was rejected on paper: a late thinner and a current one can each
delete the point that the other has kept. Instead a point is kept while its span contains a multiple of a power of two, which
grows with its age to a sixteenth of the retention. The newest 16 stay, so that a rarely written volume loses nothing.

The first version also thinned the oldest point, and a test showed `--at 24h` finding nothing on a volume that was a day old.
The first guess of the bound, 64, failed for a restore point every 11 s. The bound for 24 hours is 72: 16 newest, 9 at a
spacing of 64 s, 5 for each of the next five spacings, 21 at 4,096 s, and the oldest. Each doubling of the retention adds 5.

`scripts/benchmark history-space`: a million rows, and 288 steps that each change 0.1% of them and checkpoint.

| Workload | Restore points | Uploaded | Stored, 24h | Stored, 0s |
|---|---|---|---|---|
| Sequential keys | 45 | 85 MB | 37 MB | 14.5 MB |
| UUID keys | 52 | 7,463 MB | 2,779 MB | 107 MB |
| Scattered updates | 50 | 2,357 MB | 724 MB | 17.3 MB |

Where each checkpoint rewrites a large part of the file, each restore point costs that part. A limit in bytes would bound
this, but would let a large `DROP` evict the history that holds the dropped data.

## The undo of a restore

`restore` prints a command that selects the replaced version by its time. After 16 further restore points, thinning could delete that
point, and the command then restored an older one without an error.

| Option | Why not |
|---|---|
| A named snapshot | It never expires, so each restore would keep a database and leave a tombstone |
| Keep the last point of each epoch | Needs no object, but a writer that opens for each batch would never be thinned |
| Another key for such a point | The point usually exists already, and a second one has another time |
| **An object `history/pin-<name>`, which exempts the point from thinning** | Chosen: one PUT, beside the read of the store's time. It expires with the point |

A pin only removes a choice of the thinner, which `tools/model/src/history.rs` leaves arbitrary, so that model covers it.

## Time

To a new process, a forward step of the store's clock looks like a day without a writer. As for
[leases](store-clock-step.md), one step lengthens only one interval, so an age is the sum of the intervals between the
history's entries without the longest. Time marks supply entries while no restore point is stored, and date the versions for the
minimum age. Limits of up to a minute use the plain age, or else three runs of `gc` would be needed to apply them.

S3 lists whole seconds, so times are rounded up: `--at` must not include a commit that followed its time. Two closes in one
second then had one time, and the first could not be selected. Such points now differ by a microsecond.
