# The open and the close of a short-lived writer

## Problem

A job that opened a writer, inserted one row and closed it took 27 serial round trips. The targets were 5 for the open and 3 for the close.

The counts below come from a logging proxy in front of the emulator, at a fixed latency of 500 ms, through `ATTACH` with a warm cache.
`scripts/benchmark commands` times the same calls.

## The open: from 9 to 5

| Round trip | Before | Now |
|---|---|---|
| 1 to 3 | The reader for the trial: manifest, lease, manifest | The same, beside the probe and the check for a rollback |
| 4 | The manifest again | The fence |
| 5 | The probe's first races; a listing of the leases | The second check for a rollback, beside the writer's lease |
| 6 | Its second races; the check for a rollback | |
| 7 to 9 | The fence; the second check; the lease | |

| Change | Round trips saved |
|---|---|
| The checks that fence no one run during the reader's open. The fence uses them if they are under 2 s old | 3 |
| The writer's lease is stored during the second check, which does not read it | 1 |
| The first check lists the leases once, and the second reads only those that have changed | Up to 2 beside readers, counted and not timed |

An old manifest costs only a failed PUT, as it did before. The second check used to skip unchanged leases only if there were more than 32. It then also
skipped one that had passed the first check against a manifest that was read later. It now skips only those at or below the checked version.

A cold cache adds nothing for a small database, whose blocks arrive during the first three round trips. A standby and a mount get the last two changes.

## The close: from 16 to 8, after a recent round

| Step | Round trips | Now |
|---|---|---|
| DuckDB's last checkpoint: the marker, the header, and the WAL's removal | 3 | The same |
| A flush of the index, beside the store's time | 2 | 1 |
| The collector's ordered reads, beside a restore point | 4 | 3, for the restore point |
| The history's summary, and the deletes | 2 | |
| A flush of the deleted records, and a restore point of that version | 4 | |
| The release of the lease, and the record of the close | 1 | 1 |

A writer that stays open collects once a minute, but each job collected. A close now skips the round if all of these hold, which it reads during its flush:

- The writer is younger than its first periodic round, 6 s by default.
- The history's summary is [a writer's](bugs/gc-between-short-jobs-prevents-compaction.md), and less than a maintenance interval older than the writer's lease, on the store's clock. A later time counts as old.
- The previous writer has closed, so it has left no orphan.
- This writer has added at most 4 MiB of garbage.

So the last jobs of a series can leave a minute's garbage, until the next writer or `pailfs gc`. Any other close within those 6 s takes one round trip more than
before, since its round follows that decision. That includes every job on a volume without history, which has no summary.

A close could also wait 6 s for a delayed flush that was queued just after the close had ended all delays. No edit is delayed any more once a close has begun.

## The target of 3 is missed

| Option | Assessment, by reading |
|---|---|
| Collect in every eighth epoch | A daily job would keep expired history for a week |
| Let the daemon finish after the client has returned | A container ends with its job, so nothing would ever be collected |
| Leave the deleted records to the next writer | It saves 4 of a full close. The status then counts deleted objects, which was a reported fault |
| Defer the syncs of the last checkpoint | It saves 1 or 2. DuckDB calls no hook before that checkpoint when an instance closes. Taking each sync outside a commit for a flush would lose a commit if that assumption ever failed |
| Leave the restore point to the next writer | It saves 3. The last commits then have no restore point, and the lease must stay as their evidence |

## PUTs

The probe has 52 of the job's PUTs, which is $0.0003. A daemon already shares its result among the volumes of a bucket. Keeping it in the manifest was rejected,
since a volume can be copied to a store that ignores conditions.
