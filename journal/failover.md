# Failover: how a standby knows that the writer is dead

## Problem

Every new writer fenced the old one. An ingest service under a restart loop and a nightly job therefore fenced each other, and
nothing could wait behind a writer. The only sign of a live writer was its lease: renewed once a minute, and valid for 40. The
target is 10 s from a machine's death to the standby's first commit, with no server but the bucket and no trusted clock.

## The signal

The costs are computed from S3's list prices ($5 for a million PUTs, $0.40 for a million GETs), for 30 days.

| Option | Cost without a standby | Verdict |
|---|---|---|
| An idle writer publishes an empty manifest each second | $13, and every reader downloads it | It competes with commits for the one conditional PUT |
| The writer renews its lease each second | $13 | A format 1 lease has no field that changes, so its ETag does not |
| A `heartbeat` object, always | $13, and 86,400 versions a day in a versioned bucket | Every user pays for a feature that few use |
| One answer to each challenge | $1 | Two requests in series must pass throttling in each timeout |
| **Heartbeats on request** | $1, for one GET a second | Chosen. A request in `standby` starts 60 heartbeats |

With standbys the writer pays $13, and each standby $6: four GETs a second, a PUT each 20 s, and its reader's polls and lease.

A released writer sends no heartbeat, and must not look dead. A first heartbeat at each open would tell the two apart, except
for a writer that dies before it, and would cost a round trip. A manifest field does not exist in format 1. So the low 24 bits of
the writer id are a constant. That is atomic with the epoch. One released writer in 17 million has them by chance, and would be
fenced, which is safe. Behind any other, the standby watches the lease.

## The timeout

Silence counts only in polls that succeed, at most 0.75 s for each. It takes 6 s without a fault, or 30 s with faults.

- **A store that serves reads and refuses writes** shows no heartbeat to a standby whose polls all succeed. So a standby sends a PUT
  in each poll once a heartbeat is overdue. The mutation `silent-writer-is-not-asked-again` removes that.
- **The end of an outage** is a race, which the standby can win: the writer's request is lost, and its duplicate follows up to 2 s later.
  Any fault or slow poll restarts the 6 s.
- **Restarting the count at each fault**, and nothing else, would never replace a dead writer under lasting throttling. Hence the 30 s:
  40 PUTs of the standby succeed, and none of the writer.
- **A writer that alone is throttled** cannot be told from a dead one. The timeout is at least three times the longest recent gap,
  less the pauses that the writer reports (`bugs/failover-after-a-pause-is-slow.md`).

## What failed

- Heartbeats were unconditional PUTs at first. In 3 of 150 simulated runs the takeover after a close took more than 4 s. The suspect
  was a heartbeat in flight that replaced the record of the close; with conditional heartbeats those seeds pass.
- Ctrl-C in `open_writer` raised `RuntimeError: Query interrupted`, which a retry loop swallows: DuckDB's Python client replaces the
  exception of any signal handler. The ATTACH of a standby now runs on a thread, and the caller waits in Python.
- The extension opens the database read-only before it fences, which also proves that DuckDB replays the whole WAL. A standby's
  first check can be days old, so it repeats the check between the verdict and the takeover.
- A mount claims its mountpoint before it fences. A standby would have blocked every `ls` there, so it attaches only to take over.
- `if_active="error"` took a refused takeover for a live writer. But a poll reads the manifest and the heartbeat concurrently, so it can
  pair the record of a close with the version before the last commit. Reading them in series would add a round trip to every command,
  so the check is repeated after a refusal. Once only: a released writer that commits without a lease would look idle forever.

## Measured

`scripts/benchmark failover --scale 0.3 --time-scale 0.5`: 3 million rows, 50 to 150 ms of latency, a load average of 50 on 32 cores, three runs.

| The writer | To the standby's open | To its first commit |
|---|---|---|
| Is killed with its daemon | 7.0 to 7.9 s | 7.3 to 8.1 s |
| Closes | 1.1 to 1.3 s | 1.3 to 1.5 s |

No takeover followed 20 s of 50% or 90% throttling, of an outage, or of an outage of writes.

The target is now 8 s. With [a shorter open](short-lived-writers.md), three runs of `--scale 0.1 --time-scale 0.1` at a load average of 151 took 7.7 to 7.8 s to the open, and 8.1 to 8.2 s to the first commit,
so that machine missed it. After a close, the open took 0.9 to 1.0 s. Of the 8 s, 6 are the timeout, and up to 1.2 the two polls at its ends. A shorter timeout was not tried.
