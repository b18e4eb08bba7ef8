# Versions of a copy: a series for each volume

## Problem

A copy numbered its versions from 1, like its source. Each `copy` takes several versions, so after four copies of four commits the target's
number was above the source's next one. A reader of the copy accepted that `min_version`, and answered with 4 rows of 5.

The number 7 could mean the source's version or the copy's, and both are legitimate: a dashboard passes `Cursor.version` back as
`min_version`, and a writer of the target has versions too.

## Options

Only the last one was built. The others failed on a case, not on a measurement.

| Option | Why not |
|---|---|
| Compare `min_version` with a stored source version | The copy's own `Cursor.version` is then refused whenever it is the higher one |
| Also report the source's version as `Cursor.version` | `copy --snapshot` of an older version makes it go backward. A writer of the target must still leave the source's numbers, in the takeover of every writer |
| Set the target's `sync_version` to the source's | Leases, restore points and `repair`, also of earlier releases, compare it with manifest versions |
| Read the `copy` record in each reader | It precedes the commit, so it can name a version that is not published. It costs a GET for each advance |
| Store the ranges that a reader must refuse | An earlier release's writer drops the field, and format 1 has none, so both would accept every version |
| **Give each copy its own series of 10^12 versions** | Chosen. The number says whose it is, so a missing field only causes a refusal |

## Design

The writer of `copy` skips into a random series at its takeover, once in the target's life. The namespace stores the source's version, and
those of the source's sources, so they are published atomically with the files. A request for another series asks the daemon, which polls,
and fails unless the latest snapshot has that version. The request then waits for that snapshot. No message of the socket has changed.

| Case | Result |
|---|---|
| The target gets a writer | It continues the target's series, and keeps the stored versions. The source's later ones are refused |
| A copy of a copy | A third series, which accepts both others up to their copied versions |
| `import --replace` | The series stays, and the source's versions are refused |
| `restore`, `repair` | They bring back the stored versions of the files that they publish |
| `copy --replace` of an ordinary volume | Its versions from before the skip now count as the source's. A client that holds a higher one is refused until it drops it |
| A target of an earlier release | Unchanged until this release copies into it, which commits even if no file has changed |
| Format 1, or a commit by an earlier release | Every version of the source is refused |
| A reader of an earlier release | It compares the numbers, and so accepts **every** version of the source. Only a required feature could stop it, by refusing the whole volume |
| Two copies of one source | Each refuses the other's versions, even if they drew the same of 8,999 series; see below. The source's versions work on both |

For a continuous copy, the source's version is already in each snapshot, and already means the same as a `min_version` on both volumes.

## Two volumes in one series

Every volume began at the start of its series. Two that drew the same one thus had the same numbers: 1 pair in 4,500 of unrelated branches, 1 in 1,100 of promoted
replicas, and 1 in 9,000 of copies. Each accepted the other's lower versions.

| Option | Why not |
|---|---|
| Allocate the series in the bucket | Unrelated volumes share no object, and two replicas can be promoted while their source is lost |
| A volume id in `min_version` | It is one integer in SQL, Python and JSON, and has 53 bits |
| More and shorter series | Each replacement of a lost manifest skips 10^10 versions |
| **A random first version among the series' first 10^11, and a lower bound** | Chosen |

The manifest has the volume's first version, and the namespace those of its sources. The daemon refuses a number below it, and reports it with each poll, so a request with the
volume's own version still makes no call. The order of the store's requests is unchanged, and the models treat different volumes' numbers as disjoint, as before.

No choice without coordination can be absolute. A foreign version is now accepted only if it lies between this volume's first and last version. For a volume with a million versions,
that is 1 in 10^8 promotions and 1 in 4.5 * 10^8 branches, by calculation. A commit by an earlier release drops both fields, which brings back the old probability.

## Staleness

A reader of a copy reported 1.3 s while it was 6.1 s behind the source. That is its staleness in its own volume, which the manual now says.
Adding the age of the last copy needs the wall clocks of two machines, or of two stores. It would also make every reader of a nightly backup
wait or fail under the 15 s bound. A continuous copy can confirm its source, which a single `copy` cannot.

## Cost

A request with the source's version makes one more call to its daemon. Other requests make two more divisions. A copy's versions have up to 16
digits, and stay below 2^53.

A wrong guess: that the skip would affect nothing else. The check of a source's ancestry counted lost manifests by the distance of epochs, and
a rebuilt manifest takes its epoch from the versions. It now counts from the version.

**Test.** `tests/e2e/test_copy_versions.py`.
