# The reset commit: restoring and repairing a damaged volume

## Problem

`restore` compared the snapshot with the live index and committed the difference, so it needed the
live version. It failed on a missing index table, exited with 0 over a corrupt log object, and could
not start without the manifest. One missing table of the liveness index stopped every writer after
1,024 syncs, although no user data was affected.

## May a reset refer to retired objects?

That would make every restore a change of metadata. `tools/model/src/reset.rs` says no, in 13 steps:
a collector reads a manifest that has retired the object, and pauses. The restore refers to the
object again and releases its lease, the snapshot is deleted, and the collector resumes, finds no
protection and deletes the object. The simulation finds the same at seed 463.

| Option | Result |
|---|---|
| Always refer | Unsafe, as above |
| A manifest field that ends each round begun before a reset | Safe in format 2 only: the released collector ignores it. Restores would have two paths, and would publish chunks that nobody has read |
| Make the reset no descendant of the collector's manifest, which the released collector checks | It must descend from every named snapshot, and one of those can be newer than the collector's manifest. Running readers would also stop |
| Always copy | Safe. But without a manifest nothing shows which objects are retired, so one deleted key would cost a copy of 2 TB |
| **Copy what the manifest does not show as live. Without a manifest, refer in format 2 and copy in format 1** | Chosen. A round ends if its last manifest has jumped over its first one's epoch, which needs no new field |

With five manifests the model has 1.9 million states for each format. It catches six broken
variants, and the simulation six.

## Versions after a lost manifest

Nothing in the bucket bounds the lost versions: a commit that only renames stores no object, and a
writer that opens and closes leaves no trace. The highest stored number plus one fails in the model.
Versions repeat, and a paused collector with a lost, higher epoch sweeps the new objects as orphans.
The store's clock would be a bound, but no clock is trusted. So the version and the epoch both jump
10^10 beyond everything found. They are equal, so the key of any later object carries the jump over
a second loss.

The first plan was a takeover followed by an ordinary commit. Its first manifest would have
published some older version, and left it there if the command was interrupted. So the reset is
prepared under the new epoch, and is the takeover itself.

## What `repair` may conclude

- **The manifest** is rebuilt only if a restore point has the newest files, and no log object,
  lease or other stored version is later. The first rule accepted a named snapshot too. A later
  rename, truncation or delete leaves no trace without history, so that would have undone it silently.
- **A table of the chunk index** is guessed from the trailing indexes of the log objects, and
  accepted only if the bytes have the table's recorded hash. Storing them again also repairs every
  snapshot that shares the table, which matters after an import, when all do. Comparing the guess
  with the live byte counts instead would accept more tables, but proves nothing.
- Otherwise its entries come from a stored version that has the same file id and revision. While one
  entry is unknown, nothing is committed: it would become a hole.
- A rebuilt record whose `added` version is unknown gets 1, so every older snapshot protects the
  object. A tighter bound from the source's records is wrong after an undetected rollback.

The simulation found one fault in 500 seeds: a damaged chunk of a file that was unlinked while
open made `repair` fail with no affected file. A reset now leaves those files out.

## Evidence of a later commit

A review found that `repair` ignored pending restore points and time marks. Its list of evidence was a second, shorter copy of
the [rollback check](rollback.md), and both now use one function. A time mark can date a version that changed no file. `repair`
then refuses although it would lose nothing, and prints the `restore` command.

The tests of that fix found a wider gap. The rule assumed that a writer's lease remains unless a restore point has its last commit.
But a writer released its lease after any failure, including the loss of the manifest itself, and `gc` deleted that of a killed one.
In both cases `repair` undid a rename, and exited with 0.

| Option | Outcome |
|---|---|
| Store a time mark before the lease is deleted | A writer cannot tell a lost manifest from a deleted volume, in which the mark would block a new one |
| Require the heartbeat's record of a close | A later writer that is killed leaves its predecessor's record |
| **Delete no writer's lease while the newest restore point lacks a commit that it may have made** | Chosen. It writes nothing. The lease still expires, and the next writer's restore point lets it be deleted |

`tools/model/src/repair.rs` shows that a replaced writer's lease must stay too. One case remains: a commit that stores no object, by a
writer that has no lease at that moment and ends before it stores a lease or a restore point. That is its first round trip, or
follows an outage of over 40 minutes.

Running readers still fail for good once they have found the manifest missing, and their error now names the remedy. Resuming was
not built: a failed daemon gives up its socket so that a new volume under the URL gets a new one, and its clients would have to rejoin.

## Cost

`scripts/benchmark recovery`: 8.4 million chunks of 64 bytes in 131,000 objects, 50 to 150 ms of
latency, load average 56 on 32 cores. 1,000 scattered chunks differ.

| | 2 TB shape | 1 GB shape |
|---|---|---|
| `restore --at --no-verify`, three runs | 23.8, 14.1 and 14.5 s | 4.6 to 5.2 s |
| Its download | 983 MB in the first run, then 15 and 33 MB | 0.5 MB |
| Its upload | 1.0 MB | 1.1 MB |
| The same without a manifest | 44 s, 346 MB uploaded | 3.1 s |
| `verify` | 110 s | 1.3 s |
| `repair` of a liveness table | 213 s, 1.6 GB of memory | 2.2 s |

The old restore scanned both indexes and listed every log object. Now it skips the layers that both
versions share, and looks up only the keys of the others. Scattered keys that only one side has
rewritten still touch every table of the shared layer, which explains the first run's download.

A restore cannot both cost what differs and prove that shared objects are intact. It publishes first,
releases the writer, and then verifies and repairs; `--no-verify` omits that. Verifying first would
have kept the application down for the whole read.

Nothing cheaper can be the default while a restore succeeds only if `verify` would. A listing finds a missing object, but
not a changed byte. An ETag shows a replaced object at best: it is computed at the upload, the liveness records do not store it, and
decay does not change it. A record of the last `verify` says nothing about the time since. And a volume is often restored because it is damaged.

The restore points before and after a quick restore had the same time on a store with whole seconds,
so `--at` could not select the first. A restore now waits up to a second before it publishes.
