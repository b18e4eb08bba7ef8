# Format 2, and upgrading without fencing

## Problem

Format 1 is positional, and one version number covers six types. One more field in a lease made an older collector
stop. History, a minimum age and `copy` all needed new fields, and whole-second modification times made DuckDB's
Parquet cache return old data.

## Encoding

`prost` with derived messages, without `.proto` files. `bilrost` would have done as well; Protocol Buffers has decoders in
every language. The indexes stay positional inside one field each: their entries are the bulk of a manifest, tables share their
types, and a change to them needs a reader feature anyway. Only this design was built.

The in-memory types keep their Serde derives, which *are* format 1, so there is no second set of structures for it.

| One binary, 1,000-byte appends with `fsync`, alternately, no store latency, load average 32 | Format 1 | Format 2, with history |
|---|---|---|
| Median of each of three runs of 1,500 | 3.28, 3.30, 3.67 ms | 3.31, 3.32, 3.73 ms |
| 99th percentile | 9.2, 6.5, 12.5 ms | 8.2, 6.9, 13.4 ms |
| Manifest PUTs for each commit; their mean size in the first run | 1; 21,591 bytes | 1; 21,820 bytes |

## The upgrade is a change of the settings

Opening as a writer would have fenced the ingest, for `upgrade` and for `retention` alike. Options:

- **A separate settings object.** A reader without a lease would poll two objects, and no order of the two reads ties a minimum
  age to a version.
- **A manifest with the next version, from another process.** A writer whose reply was lost decides by the version whether its
  write landed. It would take the other process's version for its own, and acknowledge a lost commit.
- **A manifest with the same version and a higher settings revision.** Chosen. On a 412 the writer finds its own id and either the
  previous version (send again with the new settings) or its own (landed). A busy writer is paused by the takeover notice.

I first forgot that a takeover is such a write too. With a lost reply and new settings on top, the writer took the volume over from
itself, and its id was recorded as replaced. The simulation found that in 2 of 2,400 runs.

A batch can be encoded before the upgrade and published after it, so the namespace names its own format. Its frame starts with
bytes that format 1 would read as a file name with a NUL. For the same reason every record of format 1 stays valid, and the upgrade is
one PUT.

## Telling the releases apart

A lease in a format 1 volume must be exactly format 1, so the flag is a suffix of `host`, as ` (named snapshot)` already was. A pattern
in the lease id or in the duration's nanoseconds would be invisible to an operator who runs the older `status`.

The check cannot be atomic with the PUT, and need not be: an older process that it misses fails on the manifest's version before it
fences, commits or deletes. A writer has no lease for a moment after its first manifest, so
the command waits 2 s, and repeats the check if the epoch changes.

## Modification times in format 1

It cannot store the fraction, so decoding uses the file's revision as the microseconds. That ends the stale cache without an upgrade.

## The previous release in the tests

`scripts/install-previous-release` builds it unoptimized: 7 CPU-minutes on a loaded machine. Sharing `target/` was rejected without a
measurement: both trees' crates have the same names, versions and relative paths. The binary has no extension, so it cannot recover a WAL;
the test's rollback step therefore unmounts the newer writer first. A first version only stopped DuckDB, and the takeover came before the
WAL's unlink was published.
