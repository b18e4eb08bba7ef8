# Deterministic simulation

## Problem

The model check proves an abstraction of the protocol, and tests with real processes reach a few
interleavings a minute. Neither runs the real flush, compaction and collection code against a pause
at one particular request. `crates/pailfs-simulation` runs the real store, engine and file layers
of many processes on one thread, with a paused clock and an in-memory bucket.

```
cargo test -p pailfs-simulation                                    # 600 seeds and the property test
cargo run --release -p pailfs-simulation -- --seed-count 100000    # prints each failing seed
cargo run --release -p pailfs-simulation -- --trace 99             # each request and fault of a seed
scripts/test-mutations                                             # --check only tests that they apply
```

## Decisions

**A scheduler of its own, on Tokio's timers.** Tokio's `watch` channel wakes its waiters in a random
order. The options were to build everything with `--cfg tokio_unstable` for a seeded runtime, to ban
`watch` in the product, or to make the order of wake-ups irrelevant. The scheduler draws the next
task from the sorted set of ready tasks. That needed no change to the product, varies the task order
with the seed, and makes a pause or a kill one flag for each process. The wall clock in a file record
changes manifest bytes and no decision, so the trace hash covers requests and not bodies.

**Checks run when a request lands.** Waiting for a reader to hit a deleted chunk finds few early
deletes. The checker decodes every manifest with a second, naive index reader, and compares each
delete with the head, the named snapshots and the snapshots that clients hold.

| When | Check |
|---|---|
| A manifest lands | Versions are consecutive, so no body repeats; the epoch follows the writer id; every object exists; liveness records equal a recount; no chunk is outside a file; a version that is no sync changes no content; the size is bounded |
| An object lands | A name never has two bodies |
| A delete lands | Neither the head, a confirmed named snapshot nor a snapshot under a live lease needs the object |
| A sync returns | Success: it landed, or had nothing to write, and did not start after a takeover. Fenced: it never lands |
| A client reads | The bytes are those of one sync; versions never decrease; the snapshot is at most 15 s stale unless one of that process's requests was lost or late |
| Any error | A takeover or an injected fault explains it |
| Faults have ended | A takeover from a continuously committing writer takes at most 10 s; no orphan, dead record or dead lease remains; chunk data is within 1.3 times the live bytes; the idle writer publishes nothing |

**Many chunks, few bytes.** Writes are under 1.2 KB and start at chunk boundaries, tables hold 4 to
100 entries, leases last 12 to 21 s, and maintenance runs every 2 to 6 s. The first scale (leases of
up to 36 s, 32 blocks) cost 65 ms of CPU for each seed, with a flat profile; this one costs 25 to 35 ms.
Full-size chunks and every grid are covered by the property test, which injects no store faults.
Each seed disables about half of the fault kinds, so that frequent faults do not mask rare ones.

## Results

Seeds 0 to 99,999 passed on commit 06fd61c plus the fix of bug 2, in 6 min 21 s on 10 threads of a
shared AMD EPYC machine (42 CPU minutes).

| Event | Count |
|---|---:|
| Manifests | 4,538,081 |
| Syncs that landed / overlapped a takeover / were fenced / had an unknown outcome | 2,663,451 / 3,070 / 343,168 / 4,826 |
| Takeovers / from a continuously committing writer | 498,236 / 25,146 |
| Full / partial merges | 1,058,377 / 268,820 |
| Compactions / of an inherited inline object | 327,266 / 95,062 |
| Deletes of retired objects / of orphans | 10,256,127 / 1,728,209 |
| Named snapshots | 154,265 |
| Snapshot reads / failed reads after a lease had expired | 3,539,578 / 37,269 |

The property test passed 15,000 scripts of up to 150 steps. All tests of the crate take 29 s on two
cores.

### Bugs in the product

1. **An idle writer published forever** (479 of the first 1,000 seeds). Removing the record of a
   deleted table is a flush. That flush merged a layer and retired its tables, whose deletion needed
   the next flush. It takes index layers of a few entries stored as tables, which the default options
   do not produce. The first fix stopped every removal-only flush from merging tables; layers then
   piled up while leases expired one by one (30 of 3,000 seeds, such as 7, 204 and 248). Now only a
   flush that removes nothing but table records leaves tables alone.
2. **A pause failed a fail-fast call on a reachable store.** An attempt that timed out during the
   pause counted as 6 s, and the call has 4 s. No check failed, because a pause is an accepted cause
   of a transient error. It showed as a mutation that was detected at seed 241 before a change to the
   retry loop, and not in 20,000 seeds after it: `snapshot create` no longer survived its pause.

No seed lost data, returned wrong bytes or let a fenced writer publish.

### Bugs in the checks

- Seed 99 reported an early delete. The checker took a snapshot for held until its reader dropped
  it, although the client was done and the reader had released its lease. A hold is now an object
  that the client owns.
- The manifest limit was one constant of 32 KiB (seeds 4, 469 and 2321, and 2,000 commits under one
  held snapshot). With 4 entries in a table, the records that a lease retains fill hundreds of
  tables, and the manifest lists each. The check now requires full tables, at most 10 flushed layers,
  and at most 24 KiB for everything but table references and inline objects.

### Mutations

`scripts/test-mutations` applies each substitution of `mutations.toml` to a copy of the tree. The
failure message must be of the expected kind. The numbers change with any change to the product.

| Mutation | Seeds to detection |
|---|---:|
| The manifest PUT has no condition | 1 |
| An empty sync does not check the fence | 1 |
| A lost reply counts as a lost race | 5 |
| A lost reply just before a takeover counts as a failure | 17 |
| The incumbent ignores the takeover notice | 49 |
| An inline object is dropped before its upload | 5 |
| A takeover drops inline objects | 20 |
| A relocation is not checked | 27 |
| Retirement ignores pins | 349 |
| The sweep ignores pins | 2 |
| The standalone sweep includes the current epoch | 2 |
| An idle flush retires tables (bug 1) | 1 |
| A lease ignores pinned versions | 1 |
| The collector ignores named snapshots | 1 |
| A poll confirms the head as of its reply | 353 |
| The manifest is not read again after the lease is written | 27 |
| A named snapshot is confirmed without checking the lease | 342 |
| The collector reads the leases before the manifest | 1,226 |
| The collector reads the named snapshots before the leases | 5,330 |

The mutations found two gaps in the fault model. A process could be paused only after it had sent
a request, so the two races of named snapshots passed 4,000 seeds each. A pause *before* the send,
once at a random step of each short-lived process, detects both. Latency jitter also let a newcomer
win without a notice, which took 1,611 seeds to detect; a third of the seeds now have little jitter.

## Limits

- Tasks switch only at an `await`, so races between threads inside synchronous code are not reached.
- The disk cache, FUSE, the S3 client, import, export and restore do not run. A pause is SIGSTOP;
  machine suspension, in which Tokio's clock stops, is not simulated.
- One client uses each writer. Its writes overlap its syncs, but two syncs never overlap.
- Chunks are so small that the 1.3 bound is applied to chunk data, and indexes are bounded by their
  entry count. Convergence is allowed more than 5 rounds, because listing pages are short.
- Nothing slows syncs down while flushes fail, so the manifest would then grow with each commit. The
  injected faults never stopped flushes for long enough to exceed the limit.
- A writer that is replaced more than 16 times during one unanswered commit reports `Fenced` even if
  the commit landed. No seed reached that.

## Independent review of the replaced checks

| Check | Justified | As strict |
|---|---|---|
| A hold is an object that the client owns | Yes: a reader with no client may release its lease | Yes. The hold covers the client's last read, and a `SnapshotReleased` or missing object before that still fails. The first version was never committed, so only the current one was read |
| The manifest limit excludes table references | Yes: a lease retains any number of records, and no constant can hold then | Not fully. Nothing limited the entries of the object index, so its tables could grow with tombstones. The 32 KiB limit applies again after convergence, when no lease remains. The crate's tests, with 600 seeds, pass; the 100,000 seeds were not repeated |

A limit of 3 index entries for each record, as for chunks, was a wrong guess: 6 of the first 11 seeds
exceeded it, with up to 168 entries for 12 records. An idle writer does not merge tables only to drop
tombstones, since that was bug 1.

## Repeated after the design review

On commit `d27cc07`, 100,000 seeds passed again, and all 19 mutations were detected.

## Repeated with history and standbys

Seeds 600 to 25,599 on commit `77c24d1` had four failures, of two causes. Both were in the product, and the four are regression seeds.

- **An idle publish took more than 3 s** (19179, 19408, 21622). A process had stored a takeover notice while the writer was idle, and
  had ended. The writer looks for one only after a commit, so it then paused for a sender that was long gone. A notice that is found
  after an idle interval now causes a pause only if a second one follows, and that interval was shorter than the pause. Seed 39584
  failed without the last condition. Comparing its age with its pause would need the store's time,
  and would not help when the sender dies within that pause. A busy writer still pauses once for a sender that has just died.
- **An idle index had 7 layers** (21612). The fix of bug 1 kept a flush that only removes table records from merging tables, so each
  added a layer. It now merges them if that replaces at least four, which the flush after it cannot undo.

Seeds 26,000 to 71,999, run while those were fixed, gave one more cause.

- **A new restore point was deleted** (57786, 65739). A collector listed it as pending, paused, and found its successor on the next
  page. It took the point for abandoned, although it had been completed meanwhile. A pending point is now deleted only for a successor
  that precedes the round's time. `tools/model/src/history.rs` lets a collector delete any point, so it did not change.

One earlier run had missed convergence with a stall of about 43 s after a partition, and its seed was lost. None of these seeds showed it.
Nor did 5,500 others under a stricter, temporary check, which allowed 18 or 28 s without a round of collection. An untested guess is a
lost listing: it is never duplicated, and its timeout doubles to 24 and 48 s while other requests succeed.
