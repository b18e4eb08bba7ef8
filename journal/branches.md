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
next one. A creation lists the pins again after its own, so two siblings that exist at the same time never share a series. Any other two branches
do with a probability of 1 in 4,500, or when two reused URLs pass each other. One then accepted every lower version of the other, until
each got [a random first version](copy-versions.md#two-volumes-in-one-series) inside its series.

## What counts as a change of the parent

The first version compared the files' revisions. It refused the most natural sequence: branch beside the writer, close the writer, publish. The close
checkpoints. The change summary could not prove that there was no commit, since a commit that only advances a sequence changes no table. The
summary now has the version of the last commit of any kind. It counts only if its writer made the last sync, which excludes a restore.

A commit by checkpoint has no version in its own header, and its obsolete WAL is removed by a later sync. So a header is also accepted if the
database file is unchanged since the branch started.

That still refused a publish if the writer was killed before that sync. The next writer then removes the WAL, and stores no header, so the last sync is not
by the header's writer. That looks like a `restore` that has dropped the WAL's commits, and only the removed WAL can tell the two apart. The creation therefore
records whether the WAL is obsolete. It reads the two headers only if the last sync can have written the database's, so a creation during ingest usually sends no further request.
A wrong guess: that the files' modification times show this. The daemon receives the WAL's last write after the header, in the same sync.
A WAL of a storage format before 1.3 has no checkpoint number, and that publish is still refused.

## Measurements

`scripts/benchmark branches`, on the emulator at 50-150 ms. The machine had a load average near 100, so the times are noisy. Bytes count both directions.

| Creation, with the index of 2 TB; 10 each | Median | Largest | Target |
|---|---|---|---|
| Idle parent | 1.11 s, 0.055 MB | 1.30 s, 0.058 MB | 2 s, 4 MB |
| A commit of 1 MB each second | 1.19 s, 2.15 MB | 1.31 s, 3.19 MB | |

During ingest, the bytes are copies of a manifest that carries a commit inline. One creation reads or writes a manifest up to six times, so it can
exceed 4 MB if every one of them has 1 MB inline.

| Publishing 210 MB; one run each | Index | Uploaded / changed | Downloaded / changed | Target |
|---|---|---|---|---|
| Appended blocks | 2 TB | 1.00 | 1.02 | 1.3 |
| Scattered blocks | 20 GB | 1.00 | 1.07 | |
| Scattered blocks | 2 TB | 1.01 | **4.33** | Missed |

The changed chunks pass through the command, so each crosses the network twice. A copy inside the store would avoid that, and was not tried. The command also
downloads each table of the index that has a changed key, 1.4 MB for 32,768 chunks: the comparison needs it, and so does the flush at the close.
800 scattered blocks touch nearly all 256 tables of 2 TB. The excess of 700 MB fits two downloads of each, since they exceed the table cache; that was
not profiled, and no fix was tried. The comparison could skip the lookup of a key that only the branch has written, and the flush could be left to the next writer.

## What went wrong

- The first publish at the index of 2 TB failed with a missing table. `IndexDifference` read the unshared layers of both sides through one volume, which was
  right for two versions of one volume. No test had the 32 shared entries for each unshared one that select this path. The simulation now has them.
- The simulation first missed the mutation that omits the check of the lease. More breakpoints before the pin did not help. A held process also held its
  reads, and the timeout of one of them failed the creation first. A process that is held at a PUT now continues to read.
