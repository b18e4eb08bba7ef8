# Long queries beside dashboards

## The problem

Four faults of release `2460cd4`, each reproduced with default settings:

- Eight cursors on eight versions: five waited for 19 to 31 s. From four replicas on, a cursor's replica was reused for any other version, and the
  lowest awaited version was always opened first, one in each round of half a second.
- Three long transactions stopped a reader whose limit was four replicas. Every new request failed, and the transactions that caused it did not.
- A killed daemon ended each query whose version had been followed by a checkpoint.
- `/health` stayed 200 while every request failed.

## The replica limit

The oldest long transaction is now revoked. The options below were compared by reading DuckDB's source, and not by measurement.

| Option | Outcome |
|---|---|
| `ClientContext::Interrupt` | The error says only "Interrupted", and an idle transaction never sees it |
| Fail the replica's reads | A query on cached blocks runs on, and keeps the memory |
| Throw in `OnTaskStart` and in `GetCatalogVersion` | Chosen. A pipeline calls the first between batches, and each bind calls the second |

`ROLLBACK` runs as a task too, so only a statement that began before the revocation fails in `OnTaskStart`. An idle transaction without changes is replaced by an
empty, aborted one, which frees the replica. One with changes is left: DuckDB turns the `COMMIT` of an aborted transaction into a silent rollback.

Revoking at once would cancel 3 s dashboards under fast commits, where waiting costs only staleness. So a transaction must be 5 s old.

## A killed daemon

The client keeps each snapshot's manifest and lease id. The next daemon writes a lease on that version, and then checks the old lease.

- Lowering the daemon's own lease is unsafe: the protocol relies on a delayed renewal protecting more, never less. Each reopened version gets its own lease object.
- The manifest of the open is not enough. The latest snapshot is rebased when the writer moves chunks, and the lease then rises above that manifest.
  Pinning the first manifest would let a paused client stop collection, so the client asks for a changed manifest in each round.
- Reopening all versions at once would delay the next advance by two round trips for each. Only the newest is reopened eagerly.

The cost is one copy of the manifest, with up to 1 MiB of inline objects, for each commit and reader.

## One slow connection

A response at 10 kB/s stalled a query for 27 s. It marked the link as saturated by itself, and it always made progress, so it was never duplicated. A plain duplicate
would not help: it starts behind, and is cancelled as the trailing request. A probe exempts it for 2 s. It needs an underused link, so a really slow link is left alone.

## Timeouts

`max_execution_time` applies to a reader's waits only. A cancelled write or sync ends a writer, and DuckDB does not time out a commit either.

## A new result looked idle

With eight cursors on three replicas, one run of `test_cursors_on_different_versions_all_answer` cancelled a `count(*)`. Its
client was between `execute` and `fetchone`, and at the limit any result without a running fetch counted as idle. A result is now
cancelled only if every pin of its replica is 2 s old. Measuring the idle time instead would have delayed each advance at the
limit by that time, because the measurement starts at the first attempt.

## Overlapping short transactions at the limit

Connections that hold one version can overlap their transactions, so that its replica always has a new one. The reader used to revoke such a replica after 5 s
at the limit, whatever the age of its transactions. Now the standby with the oldest transaction is drained: new transactions on its version wait, and then get a
reopened replica. A transaction that is still open after 5 s is a long one. Draining every standby would free a slot no sooner, and delay more connections.

## SIGTERM

A daemon used to delete its lease on SIGTERM. Open transactions then failed, and a delayed DELETE could land after the next daemon had checked the lease.
Now a daemon with a client leaves its lease to expire. The cost is 40 minutes of retained objects, so the daemon first waits a second for clients that got the same signal.

## A dashboard p99 of 2.9 times was the benchmark's control

I suspected DuckDB's scheduler, whose pool threads run a long scan's tasks to their end. But each benchmark process had its own session, and Linux's autogroups
divide CPU time by session. On a loaded machine, only one reader's requests competed with the 11 scanning threads.

Four closed-loop dashboards ran at once beside eight scans on eight versions, at a load average of 114. The means are from the requesting thread's `schedstat`.

| The dashboard is in | p50; p99, ms | Mean CPU; run queue; blocked, ms |
|---|---|---|
| The instance of the scans | 24; 132 | 7.7; 23.9; 2.0 |
| Another instance of that process | 25; 129 | 6.1; 20.8; 4.4 |
| Another process of that session | 24; 121 | 5.8; 20.7; 4.3 |
| Another session | 8; 26 | 5.2; 3.7; 2.4 |

So no lock is involved. The scheduler's effect is the 1.3 times more CPU on the requesting thread, which gets no help from the pool. The benchmark's readers now
share a session. Its ratio was 3.59 before and 2.15 after, in one run each at a load average of 150. That session had about four cores for its 11 scanning threads and two
builds, so its open-loop requests queued. At a load average of 24, the ratio was 0.78 (23.6 against 30.4 ms, one run).
