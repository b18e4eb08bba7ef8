# Second design review

A model that had not written the code reviewed the changes since `2460cd4`. **Every finding was read and not run.**
It read zone maps, delta indexes, lookup prefetch, reopening, the peer transport and most of `extension/cpp` beside
DuckDB's source. The mount's guards, the WAL inspector, the daemon's prefetch and most of `python/` were only searched.

It found no wrong answer, deadlock or use after free. No path leaves a zone too narrow, and a non-member gets no chunk.

## Defects, most serious first

1. **A revoked query can get the wrong error** (`file_system.cpp:46`, from `scan_prefetch.cpp:116` or `missing_blocks.cpp:48`).
   The replica's directory is unregistered while its query still runs. The next prefetch raises `invalid argument`,
   which is `MountError` in Python, instead of `snapshot expired`.
2. **A new query can be revoked** (`replica_limit.rs:88`). After 5 s at the replica limit, a transaction of any age qualifies.
3. **Reopening assumes that the old daemon is dead** (`pailfs-engine/src/reopen.rs:65`). After SIGTERM, its delayed
   DELETE can land after that check. A collector that listed the leases earlier then honours neither lease, and the query fails on a missing object.
4. **A non-member can stall the peer port** (`pailfs-peer/src/server.rs:52`, `membership.rs:120`). 256 silent connections
   block new ones, and 256 unknown certificates delay new members until the next refresh. Reads fall back to the bucket.
5. **`disabled_optimizers='extension'` restores DuckDB's wrong top-N and OFFSET rows** (`scan_optimizer.cpp:27`), with no warning.
6. **A data race** (`running_transactions.cpp:61`): it reads another thread's `checkpoint_lock` unsynchronized.
   The result is only a hint.

## Structure

1. **A private member outside `private_members.hpp`:** `replay_isolation.cpp:27` overwrites a reference in `ValidChecker`
   by pointer arithmetic. It is the riskiest access, and the header that a port rereads omits it.
2. **Error kinds become text in C++.** `CallRust` (`common.hpp:21`) throws one exception type, and `errors.py:41` searches the message.
   DuckDB leaves little choice, but the kind names are retyped in Python and in four C++ messages, such as `metadata_stream.hpp:21`.
3. **Dead code:** `CountMatchingRows` (`zone_scan.cpp:227`), the parameter `reference_id` (`replica_pool.cpp:186`), and
   the `Option` of `get_reader` (`pailfs-vfs/src/reader/mod.rs:125`), which is never `None`.
4. **Logic written twice.** A search for repeated lines found nothing that matters in the product. Reading found:
   - the index that a filter can use (`stored_indexes.cpp:16`, `index_descent.cpp:108`);
   - a column's stored metadata (`zone_reader.cpp:76`, `resident_blocks.cpp:43`);
   - the row group of a row id (`replayed_rows.cpp:14`, `row_blocks.cpp:142`);
   - a table's qualified name (`replica_zones.cpp:36`, `resident_blocks.cpp:16`), both without parent schemas;
   - a block's file offset (`missing_blocks.cpp:9`, `reader/resident_blocks.rs`).
5. **Decisions and constants in C++:** which ALTERs wait (`alter_preparation.cpp:32`), which scans read all rows
   (`WrapScans` in `scan_prefetch.cpp`), when idle results fail (`idle_results.cpp:186`), and the numbers in `catalog_oids.cpp:11`,
   `shared_checkpoints.cpp:11`, `attach_lock.cpp:65` and `CloseReplica`. `bridge.rs:335` has two unnamed policy values.
6. **Files with several jobs:** `scan_prefetch.cpp` also wraps the table scan for zones, indexes and lookups. `index_session.cpp`
   binds indexes and detects shadowed names. `replayed_rows.cpp` widens zones and compresses deletes.
7. **Comments.** File headers are clear. About 15 inline comments are riddles, such as "The first one."
   (`guarded_writer.cpp:50`) and "That of the usage which has been loaded completely." (`warm_up.rs:14`).

## Directories

For zone maps, prefetch and each of DuckDB's faults, the description names the directory. The exceptions:

| Code | Is in | Belongs in | Reason |
|---|---|---|---|
| `attach_lock` | `adapter` | `workarounds` | It prevents a race of DuckDB's, and has no reproduction |
| `planner_hook` | `adapter` | `workarounds` | It only applies workarounds, and its name does not distinguish it from `statement_hooks` |
| `FitIntoContainer` (`extension.cpp:51`) | `adapter` | `tuning` | It sets memory and thread limits |
| The scan wrapper and `GetStockScan` | `tuning` | `adapter` | Four features use them |
| `ListCommittedTables` (`replay_manager.cpp:41`) | `workarounds` | `adapter` | It prevents no fault, and `tuning` uses it |
| `replay_manager` | `workarounds` | split | It also drives zones and delta indexes, so the two directories include each other |

`revocation` (`adapter`) and `idle_results` (`workarounds`) both end another connection's transaction, and belong together.

## What was mended

The paths and line numbers above are those at the time of the review.

| Finding | Change |
|---|---|
| Defects 1, 2 and 3 | Fixed |
| Defect 4 | A new connection replaces the oldest pending one of the busiest source (`admission.rs`). Once unknown certificates have used up the lookups, one causes an early refresh |
| Defect 5 | A scan of a volume is refused under that setting |
| Structure 1 | `private_members.hpp` locates the reference |
| Structure 2 | C++ passes an `ErrorKind`, and Rust formats it. Python matches the extension's text only in `errors.py` |
| Structure 3 and 7 | The dead code is deleted. About 150 comments are rewritten, and errors name their values |
| Structure 4 | One function each finds an index scan's filter, a row's row group, a table's name and a block's offset. `pailfs-duration` replaces four parsers, one of which read `max_staleness=5M` as five months |
| Structure 5 | Rust decides which ALTERs wait, when idle results fail, how many oids are kept, and how many thresholds the WAL has |
| Structure 6 | Split into `table_scan` and `scan_prefetch`, `index_session` and `shadowed_names`, `replica_zones` and `replayed_deletes` |
| Directories | All moved. `attach_lock` has a reproduction, and `planner_hook` is `statement_preparation`. `ReplicaManager` adds the tuning to `ReplayManager` |

Three directories could not be ordered: the adapter combines the other two, which used its helpers. So those helpers are in a
fourth, `common`, with `GetStockScan` and `ListCommittedTables`. A directory includes only the later ones of `adapter`,
`workarounds`, `tuning` and `common`, which `tests/extension/test_source_layout.py` checks.

## What remains

| Finding | What | Why |
|---|---|---|
| Defect 6 | Our loads are atomic, but DuckDB's stores are not, so the standard still calls it a race | DuckDB takes the key with no lock or hook that another thread could use. A copy published at each task's start would be stale during a scan's first reads. The checkpoint lock makes the final decision |
| Structure 1 | The reference is still overwritten, which is undefined behaviour | [Five alternatives were rejected](commit-failures.md). It goes with DuckDB's `b8db5e76cc5` |
| Structure 2 | `errors.py` repeats seven kind names, and searches the message | DuckDB passes only text and its own exception types to Python |
| Structure 4 | A column's stored metadata is read in two ways | `zone_reader` needs the statistics from `ColumnData::Deserialize`. `resident_blocks` needs the block pointers without the segments that this call creates |
| Structure 4 | Two checks that an index is on one column | One reads a bound ART, and the other a delta, under different locks |
| Structure 5 | `WrapScans` lists the operators that read all rows | It only classifies DuckDB's operator types, which the bridge would have to repeat. `ScanWindow` decides what follows |
| Structure 5 | Three waits, of 10, 20 and 100 ms, are named constants in C++ | Each belongs to a C++ lock or reference count that Rust never sees |
| Directories | `revocation` is in `common`, and `idle_results` in `workarounds` | A revocation prevents no fault of DuckDB, and the prefetch in `tuning` checks it |
| Directories | `workarounds` calls `tuning` three times: `wal_bytes`, `checkpoint_prefetch` and `replayed_deletes` | The commit and the checkpoint that they serve are workarounds |
