# Design review

One review, by a reader who had not written the code. The six product crates and most of
`python/pailfs` were read line by line against the invariants and the five promises. The tests,
benchmarks and tools were checked by search only: repeats, unused names and dependencies, function
length and vocabulary.

## Bugs

None of them gave a wrong answer in a run. Reading found no counterexample in the commit, fencing,
flush, collection or snapshot protocols.

| Bug | Interleaving | Fix | Evidence |
|---|---|---|---|
| A panic ended only its task | A download task panics, its entry stays in progress, and each read of that chunk waits forever. Or a write panics between two chunks, unwinding releases its lock, and the next sync publishes half of it | A panic hook ends the process | No reachable panic was found. A test panics in a background task of a child process |
| One takeover notice paused a writer indefinitely | A newcomer writes the notice and crashes. The incumbent pauses, fails to delete the notice, and reads it again after its next commit | The incumbent remembers the notice; each notice has its own nonce | 19 pauses in 100 commits before, 1 after |
| A stalled cache disk blocked reads | A read finds its chunk in the disk index, and waits for `pread` with no timeout | After 2 s, the read goes to the bucket | With the cache on a paused file system, a read had no answer after 60 s; the test now passes |
| An interrupted `restore` left its lease | The command stores its lease, the renewal task sends a second PUT at once, and that lands after the DELETE. The next `restore` reports a running writer for 40 minutes | No renewal within half an interval of the last write | An existing test failed once under load. A new test confirms the second PUT; that it caused this failure is inferred |

For the panic, `panic = "abort"` was the alternative. The hook was chosen because it leaves the test
tools' profile alone, and writes no core file with cached data and credentials. Guards on each shared
value were rejected: each new task would need one, and a crash is the failure that is already tested.

Two suspicions were wrong. Each `Duration` subtraction on the monotonic clock reads the clock after
the value that it subtracts, so none can underflow. A log on a full disk cannot panic, because the
subscriber's layer ignores write errors by default.

## Design

- **Written once:** signal handling, JSON output, the key range to a file's end, the key prefixes, the
  error for a missing object and the number of cache reads; in the tests, the freshness bound, the
  repository root, the `gc` call and the choice of the largest log object.
- **Removed:** `StagedChunk::is_same`, the public constructor of `SnapshotDirectory`,
  `Store.restart_emulator`, and the `tracing` dependency of `pailfs-vfs`.
- **Renamed:** `Ledger` to `LivenessState`, and five one-word Python methods. About 20 comments lost a
  metaphor. One was false: a write also waits for a chunk that it covers in part.
- No function exceeds 70 lines, and no file 420.

## Left as it is

| Finding | Why |
|---|---|
| A reader whose second manifest read fails leaves its lease to expire | The store is failing at that moment, so a DELETE would mostly delay the error |
| A foreground read can join a prefetch that is queued at background priority | It costs time only, and a change needs a measurement |
| With a stalled cache disk, each read of a cached chunk takes 2 s longer and leaves a queued job, and an unmount waits for queued writes | Disabling the cache needs a rule for enabling it again |
| A kill that arrives before a waiting read is registered does not end that read | The read still ends with its reply or the sync timeout |
| The remaining 24 textual repeats | They are trait signatures, constants, argument lists and test set-up |
| `adapter.rs` has 419 lines | It is one trait implementation, and mostly signatures |

## Fixed after the review

Each has a test that failed before the fix.

| Finding | Fix | Options that lost, and what remains |
|---|---|---|
| A lease PUT that was in flight at a close landed after the DELETE, and blocked `import` and `restore` for 40 minutes | A renewal has `If-Match`, and falls back to a plain PUT after a 412. A release waits up to 2 s for a writer's first PUT | Waiting for every renewal misses its hedged copies. `put_if` would accept an older PUT of the same bytes as the renewal. The late copy of a hedged first PUT can still land, and so can a renewal on a store that accepts `If-Match` on a missing key, as MinIO does |
| While every flush failed, as with a damaged table, each sync added a layer to the manifest, which every reader downloads | At 1,024 unflushed layers a commit runs the flush, and fails with its error | The review had kept ingest running instead, but freshness and space then have no bound. Merging the recent layers alone would keep it running on a volume that is already damaged. A writer's first commit is exempt, so that `restore` works |
| A URL that named a file in a volume created a second volume inside it | Creation reads 8 bytes of `manifest` under each enclosing prefix, in parallel with its listing | Opening an existing volume sends nothing more. A prefix that the credentials cannot read is not checked. The first version of the check failed fast, and broke `import` during an outage |
| `min_version` raised for about a second after an outage | It raises only after a poll that started after the request arrived | `max_staleness` still fails at once, since every request of a dashboard would otherwise wait for a poll |

## Review of the round-trip, prefetch and guard changes

No interleaving was found that breaks a promise. Each of these has a test that failed before the fix.

| Fault | Fix |
|---|---|
| `import` released its lease during its last flush, with renewals still running. A renewal in flight got a 412 after the DELETE, and its fallback PUT stored the lease again, which blocks `restore` for 40 minutes | Renewals are cancelled before the release |
| The reader's daemon thread could start an overlapping open after the interpreter had joined its threads, so that open was inside DuckDB during finalization | No overlapping open starts once the main thread has ended |
| The checkpoint guard treated a file without a DuckDB header like an encrypted database. Any program that wrote `x`, read `x.wal` and called `fsync` failed the writer | Such a file has no index |

Not changed, because it needs a measurement: throttling of any request lowers the background limit, and
only background successes raise it again. A read that joins a queued prefetch then waits at that limit.
[read-priority.md](read-priority.md) has the measurement, and the fix.

## Review of the streamed commit, the allocator and the health state

| Finding | Fix |
|---|---|
| Two scans in `restore` could deadlock | [One scan](sorted-batch.md#a-deadlock-found-by-review) |
| A writer whose PUTs were refused stayed `ok`, because its ownership GET succeeded every 5 s | Writes have their own outage |
| That fix counted failures of the last 15 s. The attempts of an unanswered PUT fail minutes apart, so the state alternated | An outage lasts while a failed write is still being retried |
| A constructor without a product caller, a constant copied into each read, test modules used as libraries, and everyday words in names | Removed, moved or renamed |

Not changed: a writer that was paused for over 15 s with a write in flight reports `unreachable` until its retry succeeds.
A writer that honours a takeover notice learns that it is fenced only after the pause, of up to 8 s, so slow replies can
push that past 10 s. Its syncs wait for the same pause, and then fail.
