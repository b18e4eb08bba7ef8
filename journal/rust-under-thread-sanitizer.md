# Showing Rust's synchronization to ThreadSanitizer

## The problem

`scripts/test-sanitizers thread` instrumented only the C++. The sanitizer saw no lock of the Rust code, so it reported each C++ object
that Rust passes between threads. Earlier runs had answered that with four suppressions, two atomic flags and a mutex. A run of 1,854 tests then had 77 more
reports in 11 processes, and two runs with the change below each had 4 of a further kind. None is a race:

| Reports | Accesses | What orders them |
|---|---|---|
| 54 | A `ShapeEntry`, `CachedPage` or `ParsedStatements` is constructed on one thread, and read or evicted on another | The lock of `quick_cache`'s only shard, which `insert` releases and `get` or an eviction acquires. No reported field changes after `InsertValue` |
| 1 | A query reads `ReplicaZones::tables`, and the reader's thread destroys the replica | `Pin::drop` and the worker, which closes an unpinned replica, take the follower's state lock. A transaction also has a reference to its replica |
| 22 | `CombineStates` reads the `OriginalValues` that another thread has built in a window's segment tree | DuckDB's atomics `build_completed` and `build_level`. A level is read only once it is complete |
| 4 | A load's thread destroys the `LocalScan` that a worker has used | DuckDB's reference count of the task. `InterruptState::Callback` holds a reference while it wakes the task, which can be the last one of a cancelled query |
| 4 | The client's thread destroys the `WrappedScan` that a worker has used | DuckDB's reference count of the global source state. A `PipelineExecutor` has a reference during each call of the scan |

The first guess was that all reports concerned the reuse cache and Rust. The last three kinds are ordered by DuckDB, and the `pmr` strings
belong to an aggregate.

The `LocalScan` raised a second question: whether a load's thread can also destroy the scan's global state, and so join itself. It cannot. The pipeline
holds that state, and `Executor::CancelTasks` destroys the pipelines only after the last task's destructor has returned.

## The options

| Option | Result |
|---|---|
| Suppress the cache's functions | Not built. It would hide every race in a cached value |
| `__tsan_release` in `InsertValue` and `__tsan_acquire` in `FindValue` | Not built. An eviction decrements the reference count in generated code, which passes neither. Pins, zone statistics and the commit permit would each need their own, and an annotation is only a claim |
| `-Zsanitizer=thread` | Not built. It is unstable, and instruments the standard library's locks only with `-Zbuild-std`, which needs a further component |
| **Fat LTO, then LLVM's `tsan` pass in `rust-lld`** | Chosen. It needs only the stable toolchain and changes no product code |

Fat LTO gives one module with the standard library. The pass instruments each atomic operation with its real memory order, and no other access, because no
function has the attribute `sanitize_thread`. A lock that is missing in Rust therefore stays visible. The sanitizer's first build takes about three more minutes on a busy machine.
The four suppressions for Rust's locks are gone, and a report now has the Rust frames.

DuckDB comes as a compiled wheel, so each of its three kinds has a suppression of one function. `FlushStates` hides a race in an aggregate's
callbacks only while a window's segment tree calls them. `~WrappedScan` would also hide a load's thread that outlives its scan, which is left to AddressSanitizer.

## Seeded races are still reported

Each change was made in `plan_cache.cpp`, and `test_concurrent_connections_get_their_own_answers` ran three times.

| Change | Runs with a report |
|---|---|
| None | 0 of 3 |
| Each `FindValue` increments a plain counter of the `ShapeEntry` | 2 of 3 |
| A field of the `ShapeEntry` is written 5 ms after `InsertValue` | 3 of 3 |
| A `TemplateEntry` is claimed with `memory_order_relaxed` | 3 of 3 |

## Limits

- The sanitizer ignores fences, and the last drop of an `Arc` acquires through one. An object that only this orders would be reported falsely. None has been.
- Races inside the Rust code, and inside DuckDB, are not detected.
- GCC 12's runtime does not lock its allocator at a fork. `test_forked_child_of_an_idle_attachment_exits_normally` hung once: gdb showed the child's only thread in
  `SizeClassAllocator64::ReturnToAllocator`, below a `free` of Python's finalization. Any test that forks can meet this. None was excluded for it.
- `test_child_that_is_forked_during_a_commit_gets_its_sigint` is excluded. With the runtime preloaded, plain Python without pailfs also gets no `KeyboardInterrupt` in such a child.
- DuckDB's synchronization is still invisible, so another schedule can give a new false report.
- The sanitizer's slowness adds to the machine's. With a load average above 150 on 32 cores, one test of `test_differential.py` passed its timeout of 600 s. Two cases of
  `test_out_of_memory_in_a_replay` failed too. That test pauses the daemon for four commits, and once they take longer than the freshness bound of 14 s, the reader
  correctly fails a query instead of answering it from the old version.

## The last runs

All ran on 32 cores at a load average of 50 to 180.

| Run | Passed | Failed | Reports |
|---|---|---|---|
| `thread`, all of `tests/extension`, at 75d00a1b | 1,870 | 1, the forked child's SIGINT | 4, all in `~WrappedScan` |
| `thread`, 13 files, with that exclusion and that suppression | 242 | 0 | 0 |
| `address`, all of `tests/extension`, at 6f5e86bb | 1,875 | 1 | 0 |

The whole `thread` run has not been repeated with the last suppression.

Under AddressSanitizer, `test_template_with_a_materialized_cte_outlives_its_connections[nested]` got right answers, but too few template hits within 60 s.
It passed alone on the same build. A template is skipped after an execution that takes over 5 ms of CPU time and four times its planning, which the sanitizer
and the load can cause. That cause is not confirmed.
