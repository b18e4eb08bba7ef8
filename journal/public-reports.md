# Tests from public reports

## Problem

Sixteen public reports, about DuckDB and about systems that keep data in a bucket, describe failures
that pailfs could share. Each is a test in `tests/reports/`, on real mounts and stock DuckDB, and its
docstring links the report.

## Decisions

- **DuckDB runs in a child process.** A process with a descriptor on a paused mount blocks when it
  closes that descriptor, and cannot be reaped. The child also lets one test run several DuckDB versions.
- **Steps are enumerated, not named.** "Before each request" is a rule that skips the first n PUTs, with
  n rising until the statement finishes without a trigger. The tests follow changes of the protocol, and
  assert a minimum number of steps so that the loop cannot be empty.
- **Garbage must be shown to exist.** Six tables are rewritten with periods of 1 to 6 commits, so objects
  die in part. The tests assert that the writer read log objects (only compaction does) or that keys
  disappeared, before they check the reader.
- **Durations.** The 60 s outage and the 15 s freshness bound are real. The 30-minute hold is divided by
  30. Lease expiry uses 3 s and 6 s leases.
- **Opening cost** is compared at 8 MiB and 256 MiB, in requests, bytes and memory, which do not depend on
  the machine's load. A cold open and one point query took 4 and 6 requests besides manifest polls, 0.46
  and 0.57 MB, and 193 and 204 MB of peak memory for mount and client together. The report is about 750 GB:
  this test only excludes a cost proportional to size.
- **DuckLake** uses DuckDB 1.5.5, the newest version for which PyPI has the extension. Only the catalog is
  in the volume; the Parquet files are in a local directory.
- **A full disk** is a real tmpfs, so that test needs root.

## Can the tests fail?

Six faults were added to a temporary build, one at a time:

| Fault | Test | Symptom |
|---|---|---|
| A writer that lost the manifest race reports success | Paused writer and collection | An acknowledged row is absent |
| A 412 is never recognized as the writer's own PUT | Ambiguous PUT | `fsync failed` |
| No takeover notice | Takeover from a busy writer | The takeover had not finished after 150 s |
| The collector ignores leases | Held snapshot | `EIO` on the held snapshot |
| The orphan sweep ignores unpublished uploads | Slow uploads | `EIO` on the newest snapshot |
| A reader does not wait for a poll after a pause | Paused reader | Generation 1 in place of 11 |

## Findings

None of these tests found a fault in pailfs, on the emulator or on MinIO, at load averages of up to 90 on
32 cores.

Two reports are faults of DuckDB 1.5, and the local controls agree with the mounts: see
[duckdb-versions.md](duckdb-versions.md).

One wrong guess of mine: I expected a failed sync to say `Input/output error`. DuckDB says only
`FATAL Error: fsync failed!` for `EIO`, so a SQL client needs `pailfs status` for the cause.
