# A reader that had seen a full store ended snapshots under a valid lease

**Trigger.** A store is full, and gets room. The reader's periodic renewal stores the lease before a poll does. At any later time, renewals fail
for a sixth of the lease duration, for any cause, and a writer commits. Open snapshots then expired at once, with most of their lease left.

**Cause.** Only a poll's own PUT cleared `is_store_full`. With the outdated flag, a poll granted a provisional term before it had tried the
lease, so the term's minimum end was still that of the first period. Open snapshots moved to that term, since it looked longer.

**Fix.** A poll that is sent under a stored lease clears the flag.

**Cost.** None.

**Test.** `crates/pailfs-engine/tests/full_store.rs`. On a mount with `--lease-duration=18s`, 3 of 6 runs had failed, and none of 6 without the first period.
