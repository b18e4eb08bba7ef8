# Readers without a lease

## Problem

Every reader stored a lease, so credentials that can only read got a 403.

## Decision

The reader keeps its lease *terms*, and drops the object. A poll that was sent at *t* and finds version *v* proves that *v* was superseded
after *t*, so *v* is used until *t* plus 7/8 of the minimum age. Freshness, expiry and status then work as with a lease of 3/4 of
that age.

- **One term for each version.** A lease's renewal covers every pinned version; a poll covers only the newest. Sharing one term is a
  mutation that the model and the simulation both detect.
- **Lowering.** Taking effect at once would delete what a reader was promised a second earlier. The settings keep the old value with the
  last version that it covers, which needs no clock in the command. The simulation then showed that an idle volume never superseded that
  version, so the old value never lapsed (17 of 1,500 runs). The writer now publishes one empty version.
- **At least 4 s.** A snapshot is handed out within 1/8 of the minimum age after a poll was sent, and the round trip must fit in that.
- **Named snapshots and restore points** need no minimum age, since it would not protect them. The reader polls their object, and fails
  once that is gone. Until that poll a read can report a missing object; hashes rule out wrong bytes. Real protection would need a
  delayed delete, and was not built.

A client whose daemon was killed at first could not reopen a superseded version, because nothing in the bucket proves when that was last the newest.
See `bugs/transaction-without-a-lease-ends-with-its-daemon.md`.
