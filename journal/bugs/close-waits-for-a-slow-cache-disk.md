# A writer's close waited for a slow cache disk

**Trigger.** Each operation of the cache's disk starts to take 1 s, and the writer drops a table and closes. `close()` was still blocked
after 80 s.

**Cause.** The last maintenance and the queued writes had a timeout only if the disk was already known to be slow. Neither is monitored.

**Fix and cost.** Each of the two steps waits at most 15 s. What remains is left as after a kill, and the next daemon reclaims it.

**Test.** `a_shutdown_stops_waiting_for_a_disk_that_is_not_known_to_be_slow`.
