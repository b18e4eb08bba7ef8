# Copy: one version into another volume, and only its changes the next time

## Problem

`aws s3 sync` of a busy volume gave a damaged copy each time, and `import` refused a volume with files. A repeat must transfer at most
1.2 times the changed bytes, and must not destroy what someone has written to the target.

## Finding the changes

`restore` already made a volume's files equal to a snapshot's by comparing chunk hashes. `copy` and `import` now use the same code
(`transfer/replace.rs`), and differ only in their source. Hashes are seeded for each volume, so a new target takes the source's seed.
A target with another seed, as every format 1 volume has, needs the whole source downloaded and hashed. It still gets only the changes,
as in `import --replace`.

Copying the objects under their own names was rejected: the target would have the source's volume id and epochs, and no writer could
open it as a clone while copies continue.

## Compaction was most of the traffic

`scripts/benchmark repeated-copy --scale 0.25`: 524 MB, of which random blocks change before each copy. The ratios count all requests,
and are the largest of each run.

| Compaction in the copy's writer | Changed | Uploaded / changed | Downloaded / changed | Stored / live |
|---|---|---|---|---|
| As in any writer, to a space ratio of 1.2 | 10%, 8 times | 2.7 | 3.7 | not measured |
| A tenth of the changed bytes, sparsest objects first, and no download of dead chunks | 10%, 50 times | 1.12 | 1.11 | 2.43 |
| The same | 1%, 5 times | 1.15 | 1.04 | 1.05 |

Scattered changes leave every object partly dead, and no method keeps both the traffic and the space near 1.2. The copy keeps the traffic.
With no compaction at all, one live chunk would hold its 8 MiB object for good. A writer that opens the target compacts it as usual.
The 0.15 of the last row is the store probe of each writer, 0.8 MB, so a change below 4 MB misses the ratio.

## A target with changes of its own

The object `copy` holds digests of the namespace that a copy has published. Any write raises a file's revision, and so changes the digest.

- A version number does not work: the version of the commit is unknown until it lands, and a crash before a later record would block every repeat.
  So the record precedes the commit, and names the states before and after it.
- A manifest field would be atomic, but format 1 has none.

## The database's name

`import tuesday.duckdb URL --replace` over `monday.duckdb` would remove the file that every reader has open. If each side has exactly one
database, the volume's name is therefore kept, and the command says so.
