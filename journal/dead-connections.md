# Dead connections, and what counts as an outage

## Problem

- When the open connections went silent and new ones worked, a commit took 10-12 s and a reader fell 16 s
  behind. Each duplicate and each overlapping poll took the next dead connection from the same pool.
  With `silence_connections` in the emulator, a 128 MiB transfer had 12 timeouts in the writer and 4 in the reader.
- After a pause of 20 s, the timers of the polls in flight fired together. Two failures made the store
  "unreachable", so the reader served its old snapshot. An outage from before a pause had the same effect.

## Options for dead connections

| Option | Result |
|---|---|
| TCP keepalive, `TCP_USER_TIMEOUT` | Not enough, by reasoning: a proxy that acknowledges and does not forward passes both, and a timeout of 1 s would break a saturated link |
| Drop the pool whenever a duplicate wins | Not built. On a store with a latency tail, a busy reader would keep losing hundreds of TLS connections |
| A duplicate uses a new connection | **Chosen**, but polls are not duplicated, and data has a budget of 8 duplicates |
| Replace a pool that has answered nothing for 1 s | **Chosen**, for the polls. Requests in flight continue, so a slow store only costs handshakes |
| A duplicate that replaces a stalled request refunds two | **Chosen**, for a burst that takes more than 8 dead connections at once |

The three were measured together: the same test has no timeout. A listing or a bulk delete was at first never
duplicated, so one that took a dead connection before the pool was replaced waited for its timeout, and that test failed sporadically. It now gets
one duplicate after 3 s, which a store that is only slow processes twice.

## Pauses

An attempt wakes every 250 ms. A wake-up that is over 1 s late, on the clock that counts suspension, restarts
its timeout, and a connection error of that attempt is not recorded. The sync timeout counts timer
intervals, so a pause uses up one 64th of it.

The last failure expires after 12 s. Less than the 10 s between an idle reader's polls would make each of its
requests in an outage wait for a new timeout, and 15 s or more would break the freshness bound.
