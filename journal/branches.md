# Branches

## Problem

A staging copy of 2 GB moved 2 GB each way, so one of 2 TB would take hours. Publishing it back with `copy --replace` dropped a commit of
production. [The internals](../docs/internals/branches.md) describe the result.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What protects the parent's version | A small pin whose key has the version | A named snapshot: `snapshot delete` could remove it, and its two PUTs carry the whole manifest, with up to 1 MiB inline |
| When a collector lists the pins | After its last listing of the leases, together with its last read of the manifest | With the named snapshots. A creation from a snapshot that is deleted meanwhile is then missed three times: by the first listing of the leases, by that of the snapshots and pins, and by the second of the leases |
| Whether a volume without branches lists them | Always: one LIST and one GET more in each round, and no further round trip | A flag in the settings, which a lost or rolled-back manifest can lack |
| The liveness index of a branch | Inherited | Empty, with references to the base uncounted. The parent's inline objects would then stay inline for ever. Uploading them to the parent is unsafe, because a reset drops the record of an object that was never stored, and the sweep deletes the upload. Uploading them to the branch before its manifest races with an earlier `delete` at that URL |
| The race with `delete` | One attempt to raise the parent's settings revision | `change_settings`, which adds a probe of 0.8 MB, a copy of the settings for each branch, and a pause of a busy writer. Any other manifest invalidates the tombstone's condition, so a lost attempt needs no repeat |
| The first manifest | One conditional PUT | Opening a writer, whose probe and last round of maintenance read the liveness index. The branch's first real writer probes the store |
| An empty prefix at the branch's URL | Releases the pin only if the creation never marked it | Always. An unmounted directory would then lose its branch's objects |
| Versions | An unused series, with each layer rewritten to the first version | A series above the parent's, which runs out after about nine levels. The liveness records keep the parent's numbers, which do not matter, since a branch deletes no object of a base |

A series is chosen at random among 4,500, without those of the ancestors and of the listed siblings. A URL that is used again takes the
next one. Two branches that were created at the same moment, or of which one was deleted before the other was created, share a series with a
probability of 1 in 4,500. Only then can one accept a `min_version` of the other.

## What counts as a change of the parent

The first version compared the files' revisions. It refused the most natural sequence: branch beside the writer, close the writer, publish. The close
checkpoints. The change summary could not prove that there was no commit, since a commit that only advances a sequence changes no table. The
summary now has the version of the last commit of any kind. It counts only if its writer made the last sync, which excludes a restore.

A commit by checkpoint has no version in its own header, and its obsolete WAL is removed by a later sync. So a header is also accepted if the
database file is unchanged since the branch started.
