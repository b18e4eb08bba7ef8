# A rolled-back manifest, and maintenance that keeps failing

## Problem

After an older manifest was put back, the next writer took the later versions' objects for orphans, and destroyed
a newer named snapshot within 9 s. Separately, `snapshots/README.txt` stopped all collection, with the state `ok`.

## Detecting a rollback

| Option | Result |
|---|---|
| Skip the sweep while a snapshot's version is above the manifest's | The writer catches up, and then sweeps. The model needs 8 steps |
| Compare with the manifest that the round started with | A snapshot of a newer commit is a false alarm, in 5 steps |
| Check only in the collector | The writer publishes the lost version numbers again, with other content |
| **Compare writers and versions with a manifest read afterwards, also before a writer opens** | Chosen: 630,870 states, no violation |

`previous_writers` already records the last version of 16 epochs, so a snapshot's epoch, writer id and version tell
whether it is an ancestor, with no change of format. A lease has only a version. Expired leases count too: otherwise
a writer in a restart loop would continue by itself after 40 minutes. The check at open overlaps the store probe,
and [added no time](lease-terms.md#cost) on a volume with one named snapshot.

**A wrong guess.** The first property was that no checking writer ever extends a rolled-back manifest. The model
refuted it: a rollback between the check and the conditional PUT restores the ETag that the PUT expects. No order of
reads prevents that. The writer's first round of collection finds it, deletes nothing, and fails the writer.

`restore` refuses as well. It would reuse version numbers, and it reads the current index, whose tables the lost
versions may have collected.

## Undecodable objects

Ignoring every undecodable snapshot would delete the data of one that bucket versioning can still repair. So an
object is foreign only if it lacks the magic number, and does not decode with the magic number put back. A damaged
record still stops collection, and shows in the state.

## When a task keeps failing

One failure is an ordinary outage. Three in a row are about two minutes with the defaults, and make the state
`degraded`. Counting errors alone missed a flush whose table uploads are refused: uploads retry without limit, so it
never returns, and successful commits hide it from the outage check. A step therefore also counts a failure for each
third of the sync timeout in which it is still running and some request has failed. A time limit alone would have
reported a large compaction on a slow link.
