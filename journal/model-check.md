# Model check of commit, fencing, leases and collection

## Problem

The safety of pailfs depends on the order of a few steps: pins before manifest, manifest before
leases, lease before second read. A wrong order can take 27 steps, with a pause and a late request,
to lose data, and random tests rarely draw such a trace. `crates/pailfs-model` explores every
interleaving of small instances with `stateright`. It checks the protocol, not the engine's code.

## Choice: four small models

`stateright` runs as `cargo test`, with no second toolchain. TLA+ and FizzBee were not tried. One
combined model was not built: the separate ones already reach millions of states, and the counts
multiply. Each model assumes what another proves (see the table in `src/lib.rs`). That composition
is argued, not checked.

| Model | Bounds in tests | States | Larger bounds | States | Time |
|---|---|---:|---|---:|---:|
| commit | 3 writers, 2 syncs each, history 1 | 518,359 | 4 writers, 1 sync each, history 2 | 13,999,188 | 49 s |
| flush | 4 objects, 2 flushes | 85,574 | 5 objects, 3 flushes | 4,499,628 | 6 s |
| sweep | 2 + 1 objects | 2,446,532 | 2 + 2 objects | 99,210,956 | 315 s |
| lease, reader | 2 versions, 3 ticks | 1,324,091 | 3 versions, 3 ticks | 14,155,345 | 21 s |
| lease, reader | | | 2 versions, 5 ticks | 15,232,739 | 19 s |
| lease, writer | 2 versions, 3 ticks | 1,337,227 | 3 versions, 3 ticks | 14,370,549 | 21 s |
| lease, `snapshot create` | 2 versions, 3 ticks | 1,200,038 | | | |
| lease, two creates and a delete | 2 versions, 0 ticks | 95,173 | 2 versions, 3 ticks | 27,402,332 | 120 s |

None of these runs violated a property, and every `sometimes` property was reached.
`cargo test -p pailfs-model` took 21 s on 2 cores at opt-level 1. The larger bounds ran once, on 8
threads of a shared 32-core machine:
`cargo run --release -p pailfs-model --example large -- commit|flush|sweep|lease|snapshot`.

## Counterexamples to the protocol

Both were in the first design of `snapshot create` (lease, second read, PUT if absent, check the lease,
DELETE if it lapsed). The engine and the model now have both fixes, and each old design is a mutation.

1. **A failed create can leave a damaged snapshot.** The creator pauses past its lease's expiry, the
   collector deletes the objects, the PUT lands, and the creator dies before its DELETE. The snapshot
   was never acknowledged, but it is listed, so `restore` and `export` must fail on a missing object
   before they publish anything. Fix: store it as pending, and confirm it with `If-Match`
   after the lease check.
2. **A late DELETE can remove an acknowledged snapshot.** The cleanup DELETE times out, its retry
   succeeds, the user creates the same name again, and the first attempt lands. Fix: a nonce
   in the body, and a tombstone written with `If-Match` instead of the DELETE.

Two more behaviours are reachable and violate no property. An opener whose PUT landed, and whom the
bounded history has since forgotten, retries and takes a second epoch; it had exposed no file. A sync
that timed out can still be applied, so a timeout must be reported as an unknown outcome.

## Mutations

All 48 are caught. Each test names the violated property, and prints the trace with `--nocapture`.

| Model | Mutation | Violated property |
|---|---|---|
| commit | Unconditional PUT | No commit of a replaced writer is applied; durability |
| commit | Ownership by epoch | An epoch has one writer |
| commit | Empty sync without a GET | A sync that starts after a takeover fails |
| commit | "Not committed" concluded from a lost reply, a 412, one GET, being fenced, or absence from the history | A rejected sync is never visible |
| commit | New sync after a timeout: it takes the timed-out PUT, which has the same writer id and version, for its own | Durability |
| flush | Pins ignored, taken after the manifest, missing later objects, or dropped before publishing | A record covers every referencing version |
| flush | `retired` is the base version + 1; `added` is overwritten | The same |
| flush | Relocation is unconditional, or shadows a later commit | A flush changes no file |
| sweep | Current or newer epoch swept; record deferred; commit before upload | The current version is readable |
| sweep | Owner's sweep: manifest before pins, later objects unpinned, failure checked first, pin dropped before the failure is marked | The same |
| sweep | Inline copy dropped before its upload is confirmed, or because it is inherited | The same |
| sweep | Record removed before the delete | A leased version is readable |
| lease | Second read skipped; store time read after the leases; current writer's lease ignored | A leased version is intact |
| lease | Lapsed id reused; renewal reply unchecked; poll exposed after a lapse; validity counted from the reply; newest version renewed | The same |
| lease | Each of the five wrong orders of manifest, leases and snapshots; snapshots ignored, or only pending ones; no pending state; lease unchecked after the snapshot PUT; unconditional confirmation | A confirmed named snapshot is intact |
| lease | Unconditional PUT of a pending snapshot, or of a tombstone | An acknowledged named snapshot exists |

## What went wrong

- The first sweep model was too large. Limited to one sweep and one lease, and forgetting a failed
  writer's PUT, it still did not finish in 40 s with three objects. Storing only the sweep's remaining
  candidates instead of its pins and manifest, dropping sweeps without candidates, and forgetting a
  fenced writer's PUT brought it to 2.4 million states. These three were not measured separately.
- The "lapsed id reused" mutation was caught for the wrong reason, twice: once through the unchecked
  reply, once by raising the lease above a version in use. Reading the traces showed it. It now rereads
  the manifest and promises nothing about old versions, so only the collector's late DELETE exposes it.
- Half of the writer role's 2.7 million states followed a takeover, where nothing is promised to the
  holder. The holder now stops there.
- The lease model with 3 versions and 4 ticks was stopped unfinished after about 30 s, when the sweep
  model had used the run's time limit. The table varies one bound at a time instead.

## Not covered

Liveness (the takeover notice, freshness, bounded space), clock rate differences, failed collector
reads, the sorted tables as objects, and `restore`. The lease model has one holder
with two lease ids, and one collector whose lease deletes can overlap its later rounds.
