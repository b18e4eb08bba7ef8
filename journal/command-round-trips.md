# Serial round trips of commands

## Problem

`scripts/benchmark commands` showed up to 16 round trips for operations that move no data. A trace showed requests that
waited for others although the protocol does not order them.

## Changes

The gain of each change is counted from the requests that it removes from the serial path, and was not timed alone.

| Change | Round trips saved |
|---|---|
| The store handle fails fast until its first answer, instead of a separate read of the manifest | 1 in each URL command but `status` |
| Probe objects are deleted in the background, and awaited before the process exits | 1 in a writer's open, a collection and `gc` |
| A last round reads the store's time during its flush. An earlier time only makes leases look younger | 1 to 2 in a close |
| A writer does not read its own lease, which it ignores | 1 in a close without readers |
| The orphan sweep, and the listing of `gc`, run during the collection's reads | 1 to 2 |
| The manifest and a named snapshot are read together | 1 in each `snapshot` command |
| `snapshot create` confirms while it releases its lease | 1 |
| `import` and `restore` work while their lease is stored, and run the idle check during the takeover's first read | 2 |

The collector's order (time, manifest, leases, named snapshots) is unchanged, and so is the model. The seven mutations of
the collector, the sweep, lease pins and snapshot creation are still detected.

## Result

In units of 100 ms, at 50 to 150 ms, on a database of 200,000 rows. Three alternating runs, before the last overlap of the idle check:

| Operation | Before | After |
|---|---|---|
| `import` | 22.2-23.9 | 11.4-13.4 |
| `writer.close` | 15.5-16.3 | 9.9-11.2 |
| `unmount`, writer | 9.7-11.3 | 6.2-6.9 |
| `gc` | 8.7-11.5 | 5.9-7.0 |
| `snapshot create` | 7.3-7.9 | 5.1-6.2 |
| `mount`, writer | 6.9-7.8 | 6.1-6.9 |
| `snapshot list` | 3.7-5.2 | 1.7-3.2 |
| `snapshot delete` | 3.9-4.6 | 2.1-2.7 |

`writer.close` also contains the syncs of DuckDB's final checkpoint. `gc` reads the manifest twice, because its clock probe
must not write to a prefix that holds no volume.

## What failed

- The first version waited for the lease of `restore` inside the future that a signal cancels. That cancelled the PUT after it
  was sent, and left a lease whose id nobody knew. The wait is now part of the close.
- With the probe's DELETE in the background, `gc` no longer failed when it lacked the permission to delete. It now returns
  that error at its end.
