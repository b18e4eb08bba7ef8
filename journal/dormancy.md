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
| **A last heartbeat that announces a poll every 20 s** | Chosen. It costs $0.05 a month. A standby adds 20 s to one timeout, and a waiting standby keeps the writer awake |

A standby of an earlier release ignores the announcement. If it starts beside a dormant writer, it can take over after 6 s. That loses no commit.
A required feature would prevent it, and would also prevent a return to that release.

The announcement reads the heartbeat's ETag, then confirms the epoch, then writes conditionally. Otherwise a fenced writer that wakes
could replace its successor's announcement.

Collection rounds continue each minute while a retired object is protected by anything but a kept restore point, so the space bound holds
when a lease ends or a named snapshot is deleted. After that a round runs every 2 hours, to thin the history.

## Wrong guesses

- The first version required that no poll was running. The check and the poll have one interval, so with a short lease a reader never became dormant.
- Recording a writer's use only in the socket missed changes of a directory. The simulation found unpublished changes in its first seeds.
- Asking for the latest snapshot counted as a use, and the status asks for it. A metrics scraper would have kept every reader awake.
- Recording a use only at a request's arrival was too early. After a long wait, a dormant volume handed out a snapshot, and later released its lease (seed 4294967486).
- The writer's confirmation thread now starts on demand, and its failure to start failed a statement at the limit on threads. Statements now renew the deadline themselves then. No test of the gate covers that.
