# Opening a checkpoint without a tail

## The problem

On 30 machines at 8,000 requests a second, the p99 was 565 ms in the 5 s after a checkpoint, and 33 ms otherwise ([time-breakdown.md](time-breakdown.md)).
Four readers and a daemon on four cores show the same: 305 and 478 ms against 65 and 104 ms, at 400 requests a second with 48 million orders.
Requests rebuilt the equality indexes and copies of the rewritten columns, and scanned those row groups until they had.

## Decision

The warm-up of a new checkpoint builds the successors of the entries that scans have used. It yields its core between steps, and sleeps if another thread took it.
