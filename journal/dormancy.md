# Dormant volumes

## Problem

An idle database cost $2.16 a month in requests, and its threads called the daemon twice a second. By the code, its writer
polled for a standby's request each second ($1.04) and for its epoch every 5 s, renewed its lease each minute, and ran a collection round each
minute. Its readers' daemon polled every 10 s and renewed a lease each minute.

## Readers

These options were compared by reading the code. Only the chosen one was built.

| Option | Assessment |
|---|---|
| The client closes its session, and reconnects as after a daemon's death | The least code. The daemon would exit, and take `/health` with it. Each wake would be a whole open, and would lose the memory cache |
| The daemon stops its polls, and releases the lease at once | Each wake takes three round trips, and an outage fails a request after one idle minute |
| The daemon stops its polls, and lets the lease expire | A busy writer keeps 35 minutes of garbage for a reader that uses none |
| **The daemon stops its polls, and releases the lease once it lacks its whole duration** | Chosen. For 5 minutes a wake takes one round trip, and an outage gets the old snapshot |

To the protocol a dormant reader is a paused one, so the model is unchanged. The only new step is ending a lease. It is excluded by a lock
from every request's check of that lease, and the next lease has a new id.

## Writers

A dormant writer must count as live. A standby asks for heartbeats, and takes over after 6 s without one.

| Option | Assessment |
|---|---|
| One heartbeat for each daemon | Its key lies outside all volumes but one, so a standby with a policy for its own prefix cannot read it |
| The lease alone | A dead writer would block `if_active` for 40 minutes |
| **A record that announces a poll every 20 s** | Chosen. It costs $0.05 a month. A standby adds 20 s to one timeout, and a waiting standby keeps the writer awake |

The record was first a field of the heartbeat. A fenced predecessor's delayed PUT could replace it, and so could the delayed DELETE of an earlier
volume. A standby then took the live writer for dead, and `delete` removed its volume. These options were compared by reasoning:

| Where the record is | Assessment |
|---|---|
| The heartbeat, with only conditional writes | Earlier releases write that key without a condition, and a DELETE has none |
| The manifest | Fenced by construction, but each change of state is a version, which every reader downloads |
| The writer's lease | Its renewals have no condition, and a standby must read all leases to find it |
| **A key for each writer** | Chosen. No other process writes it. A standby reads it only once a heartbeat is overdue, and the orphan sweep deletes older epochs' |

An earlier release ignores the record, and waits 6 s. It refuses format 3, so only there does a dormant writer poll rarely. In an older format it polls each
second, for $1.04 a month. A writer id without the heartbeat marker would make earlier releases rely on the lease in every format, but their failover
would then take 40 minutes.

Collection rounds continue each minute while a retired object is protected by anything but a kept restore point, so the space bound holds
when a lease ends or a named snapshot is deleted. After that a round runs every 2 hours, to thin the history, and also when the oldest
restore point can have expired, after a new restore point, and after new settings. The poll that finds those moved from 5 minutes to 2, for $0.005 a month.
The simulation bounds the expiry as it does for an active writer. A fenced writer's late uploads still wait for a round: a listing every 5 minutes would cost $0.04.

Counted from its requests, a dormant writer costs $0.092 a month: $0.052 for the standby's key, $0.009 for the manifest, $0.014 for the lease and $0.017 for the rounds.
A measurement over one minute misses the last two.

A writer's sync thread starts with a group, and ends after 5 idle seconds. If it cannot start, a waiting caller runs the sync. Failing that commit
instead would have made an idle writer worse at the limit on threads than it was with a parked thread.

## Wrong guesses

- The first version required that no poll was running. The check and the poll have one interval, so with a short lease a reader never became dormant.
- Recording a writer's use only in the socket missed changes of a directory. The simulation found unpublished changes in its first seeds.
- Asking for the latest snapshot counted as a use, and the status asks for it. A metrics scraper would have kept every reader awake.
- Recording a use only at a request's arrival was too early. After a long wait, a dormant volume handed out a snapshot, and later released its lease (seed 4294967486).
- The writer's confirmation thread now starts on demand, and its failure to start failed a statement at the limit on threads. Statements now renew the deadline themselves then.
