# Third design review, and the known faults run again

Three models that had not written the code did this. [The second review](second-design-review.md) has the structure of the extension.

## History, recovery, stores and tools

The reviewer read the changes up to `8ca1cbb`.

| Finding | Outcome |
|---|---|
| `retention 6M` meant six minutes | Refused as ambiguous |
| Another thread could enter the transaction of `executemany`, and its `rowcount` was wrong | Mended |
| `--replace` could leave no restore point of the replaced state | Mended |
| A listing of a directory could miss a file that a rename replaced | It reads the directory twice |
| After a step of the clock, a listed time could select another restore point | Mended |
| The undo command of `restore` was exact for 15 minutes | Its restore point is pinned |
| `repair` ignored pending restore points and time marks as signs of later commits | Mended; reproducing it found a rename that `repair` undid |
| `if_active="error"` reported a writer that had closed during the check | The check is repeated once |
| Four parsers of durations; errors without values; unclear comments | One parser; rewritten |

## The inputs that failed on `2460cd4`

Each of the 102 was run on `77c24d1`, at a load average of 50 to 160. All 37 of lost data, wrong answers and exposed data passed, and 95 in all.

| Failure | Outcome |
|---|---|
| A writer mount's path without `latest/` named no cause | The status and the log name it |
| SQLAlchemy's `?writer=true` on a new volume said only that it does not exist | The error names `%3F` |
| `executemany` on a plain `ATTACH` commits each row | That is DuckDB's autocommit. The manual says to use a transaction |
| 10,000 `CREATE TABLE` commits in the WAL, against 0.4 s locally | Open. A new reader takes 0.7 s of CPU and a new writer 1.4 s; they took 12 and 22 s |
| `reader.execute` at 1.5 times `ATTACH`; a cold writer's slowest commit | [The performance page](../docs/performance.md) has both; [merge-limit.md](merge-limit.md) |
| A deleted snapshot's tombstone stays | Deliberate: [snapshot-summary.md](snapshot-summary.md) |

The manual also said that a power loss under a `file://` volume could undo a commit that a reader had seen. That was a fault, and
[is fixed](other-stores.md). One run of 75 left a lease on such a volume after every process had closed. It expires, and its cause is
unknown; a first PUT that takes over 2 s would explain it.

A mount still has DuckDB's own faults of a local file, such as wrong rows for some `OFFSET` queries. They arise inside the client's
process and leave no trace in the file, so a file system cannot prevent them.

## The merge limit, renamed foreign keys and pinned restore points

The reviewer read `77c24d1..6679f3d`, and found no wrong answer, lost data, crash or deadlock. In 116 rounds of changes and checkpoints
beside scans, the writer, a reader, the next writer and stock DuckDB on an export all matched a reference. 24 renames passed, and so did
a race of six threads. Postponed leases, `repair`, takeover notices and the peers' changes were only read.

| Finding | Outcome |
|---|---|
| One wide batch reduces the row group size of all later rows | Documented; [merge-limit.md](merge-limit.md) has the reason |
| A merge exceeds 20 MiB if rows exceed about 3 KB | Documented |
| The writer printed a renamed self-reference with its old name | Mended |
