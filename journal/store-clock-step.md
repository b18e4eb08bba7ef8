# Leases survive a step of the store's clock

## Problem

A lease's age was the difference of two of the store's timestamps. One forward step, as when NTP corrects a self-hosted
store, made every lease expire at once: 3 of 3 reads under a 30 s lease found a deleted object after steps of 60 s.
Now 0 of 3 do.

## Options

None of the rejected ones was built.

| Option | Outcome |
|---|---|
| Also require the age on the collector's wall clock | Unsafe in the usual case: a store that was behind and is corrected agrees with the collector that the lease is old |
| Wait two renewal intervals, and read the lease again | Misses a reader that is cut off, which is what the 30 minutes are for |
| Only the collector's monotonic clock | Safe, but `pailfs gc` and short-lived writers never see a lease for 40 minutes, so one dead reader would stop collection for good |
| That, or a marker object that is itself older than the lifetime | Chosen |

The marker is stored when a collector first finds the lease overdue. One step lengthens the interval before it or the one
after it, never both. It is a probe object with the lease's id, so no format changes, and an older collector deletes it as
an abandoned probe. An older collector also still trusts the clock.

A running writer expires a dead lease at most one round later than before. Without one, it takes two runs that are a
lifetime apart. `pailfs gc` waits for a lifetime of up to a minute instead. Two steps can still expire a lease early.

`tools/model/src/expiry.rs` checks the rule, and the simulation steps the clock in half of its runs.

## Two related faults

- Failed lease PUTs made the store count as unreachable, which exempts requests from the freshness bound: answers were 35 s
  old while polls worked. A reader now reports an outage only if its polls fail too. The oldest answer was then 9.4 s old.
- The daemon retains a superseded snapshot for 7/6 of the lease duration, but a transaction could get one that was 14 s old.
  With an 18 s lease it expired early. The staleness bound is now at most that sixth. Retaining snapshots 15 s longer would
  also work, but changes the documented time at which they are released.

`restore` and `import` decided from a lease's age alone whether a writer was running, so after a step they fenced a live one.
They now apply the collector's rule to the writer's lease, and store its marker. The cost is that the first run after a writer's
death is refused however old the lease is, unless it has `--fence-writer`.
