# Replication: versions, staleness and promotion

## Problem

A second region needed a loop of `pailfs copy`. It trailed by 2.7 s at the median and 4.4 s at worst, and each round scanned both indexes.
Its readers had [other versions](copy-versions.md), and a staleness without the lag.

Only the chosen design of each part was built. The others failed on a case, and not on a measurement.

## Versions

| Option | Why not |
|---|---|
| The replica's manifest takes the source's version | Its own takeovers and flushes use versions too, and overtake an idle source |
| Its own series, as for a copy | `Cursor.version` would mean nothing on the source, and a checkpoint's change summary has the source's versions |
| **The manifest names the source's sync, and only clients see that number** | Chosen. Leases and collection keep the replica's own versions |

The manifest also has the writer of that sync. Readers assume that one writer never undoes its commits, and a follower relays every restore
under its own id. A file id changes when the source's does, for the same reason.

A running reader accepts only higher versions, so a promotion needs a series *above* the source's. A random one from all that remain would be
exhausted after about nine promotions, so it is drawn from the next eighth.

## Staleness

| Option | Why not |
|---|---|
| A timestamp in the manifest | An idle source would need a new version each second |
| Wall clocks, or the store's | Nothing else trusts them for freshness, and [a store's clock can step](store-clock-step.md) |
| A changed record was created after the reader's previous poll | Wrong for a PUT that lands late. The model finds that in six steps |
| **A record names when its predecessor was acknowledged** | Chosen. It costs a PUT each second, a GET for each poll, and two records before a new daemon's first answer |

A wrong guess: that a stopped follower could be reported to clients as an unreachable store. In an outage a reader does not advance, so it would have
stayed behind the last copied version. The socket now reports the two separately.

## Work in proportion to the change

The follower compares two successive snapshots of the source. The layers that both share were not enough for that: a merge rewrites
large layers without changing a chunk. It now takes only the layers that syncs have appended, if no flush can have hidden one. A restart has
no earlier snapshot, and compares both indexes.

A wrong guess: that skipping versions at the follower's takeover affects nothing. `--at-version` took a skipped number, which can be the source's,
for a version of the files from before. It now refuses those.

## A restart must not undo a promotion

A supervisor restarts the follower with its old options, which can include `--replace`. A promoted volume therefore needs
`--undo-promotion` with the version of that promotion, which a later promotion does not match.

The same restart discarded a replica whose source had been recreated or rolled back, which is the case that a replica exists for. If the last commit came from the same URL and
endpoint, that now needs `--discard-version` with the replica's version. `--replace` alone still verifies the replica, and still moves it to another source.

## A source that no longer shows its ancestry

A manifest records 16 writers. Beyond those and without a restore point, the follower accepted a source that had its last receipt. That is no proof: a backup from the 10 s after the
receipt has it, a rollback of the manifest alone keeps it, and a follower without write access stores none.

| Option | Why not |
|---|---|
| Refuse after 16 writers | With a job each minute and no history, an outage of 17 minutes would stop the replication |
| A receipt for each copied sync | Two more round trips in each lag, and it closes only the first of the three cases |
| Writers append the dropped records to an object | A further write in a takeover, which can be lost, late, or left from the abandoned history |
| Raise the 16 | About 15 bytes for each writer, and the fencing and `copy` depend on that number |
| **240 further writers of about 5 bytes each in format 3, and a refusal beyond them** | Chosen. It is atomic with the takeover, and needs no request |

The price is a false refusal, after over 256 writers that the follower has not seen, if no restore point lies within 16 writers of its commit. A running follower compares with the last manifest
that it has checked, so writers without a commit do not count against it. A source of format 1 or 2, and `copy` without `--follow`, still rely on the receipt.
The model `replication` already assumed an exact check, and no replacement of the source by a restarted follower, so it is unchanged.

## Measurements

`scripts/benchmark replication --scale 0.03 --time-scale 0.5`: the index of 66 GB, 50 to 150 ms, 45 commits of 1 MB, one run at a load average of 46.
The index of 2 TB was not measured, and neither was a dashboard's p99.

| | Measured | Target |
|---|---|---|
| Lag: p50; max | 0.41; 0.63 s | 0.5; 2 s |
| From `promote` to the first commit, three runs | 1.54 to 1.77 s, of which 0.8 s in `promote` | 3 s |
| The follower's requests; uploaded and downloaded bytes over the changed ones | 14.7 a second; 1.03 and 1.16 | |
| From a restart to the next copied commit | 3.1 s | |
| Opening a reader of the replica with a new daemon | 2.4 to 2.6 s | |
| A commit's p50, without and with a follower | 216 and 233 ms | 3% |

The last row has 15 and 45 samples, whose store latency alone varies by 100 ms, so it does not show whether the target is met. The follower sends
the source's writer nothing; it only polls the manifest ten times a second, and holds a lease.

**Tests.** `tests/e2e/test_replication.py`, `tests/e2e/test_promotion.py`, `tests/faults/test_region_loss.py`, `crates/pailfs-vfs/tests/follow.rs`, the models `replication` and `lag`, and the simulation's `run_replication`.
