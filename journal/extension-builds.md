# The extension's builds

All times are from one run on a 32-core machine at a load average of 110 to 200, so only CPU times compare.

## The wheel

maturin builds one crate and has no hook for another build step. Its data directory needs the extension before it
starts, which would compile the C++ and the binary one after the other. So `extension/build_backend.py` runs both at
once, and adds the extension with `wheel unpack` and `wheel pack`.

| `pip install git+<url>`, 8 cores, at the same time | CPU | Wall |
|---|---|---|
| Before the extension (`c3ed1c7`) | 19.6 min | 13.3 min |
| With it | 24.4 min | 14.6 min |

The prototype's estimate was 14 s more. The difference has the C++ files, the extension's crates with dependencies that
Cargo builds a second time with other features, and the binary's new socket server. They were not measured separately.

The cost: maturin could download Rust if it was missing. `make` needs `cargo` on `PATH`, so the backend requires it.
The sdist has the files that git tracks, because maturin's own list has only the binary's dependencies.

## The static build

DuckDB took 61 CPU-minutes, and the extension has 33 MB. The directory has a hard link to the binary. A symbolic link
does not work: the package resolves it, and would load the headers-only build. With `PAILFS_BINARY` on that link, all 211
tests of `tests/extension` and `tests/clients` passed.

## Clients

The tests run the code blocks of `docs/clients.md`, so a recipe cannot differ from what is tested. SQLAlchemy, ADBC,
Node.js, the CLI and dbt take the path unchanged. `ibis.duckdb.connect` turns every string but `md:` and `:memory:`
into an absolute file path, so its recipe uses `from_connection`.

## Sanitizers

Only the extension's C++ is instrumented. A fault inside DuckDB or Rust is seen only at an intercepted call, and
ThreadSanitizer ignores those calls. It now also [sees Rust's atomic operations](rust-under-thread-sanitizer.md), which it did not in the runs below.

- **AddressSanitizer** reported nothing in 171 tests. Two failed on their RSS limit, which the script now excludes. Four
  more failed in a checkout that was rebased during the run. They passed on a new build, among 44 tests with the
  fault tests.
- **ThreadSanitizer** first reported races in `~ReplicaPool`. They were false: the generated bridge, which Cargo
  compiles, released a `shared_ptr` without instrumentation. A suppression hid only the order in which Rust releases
  last. With the bridge instrumented there is no suppression, and no race in the 134 of 203 tests that ran in 9 minutes.
- **A later run** of AddressSanitizer reported nothing in 572 tests. ThreadSanitizer had three kinds of report, all false. It does not intercept a timed lock
  on the steady clock, so `leader_lock` now uses the system clock. It does not see Rust's locks either, which order the zone statistics and a reader's stop.
  Those two are suppressed: a C++ lock in `CloseAllReplicas` would also silence it, but a forked child could find that lock held.
- **After the fixes in [bugs/](bugs/),** AddressSanitizer reported nothing in 740 tests, nor in 183 of the later ones. Two of those, in
  `test_reader_waits.py`, timed out. ThreadSanitizer ran 800 tests, and reported three kinds, each judged false by reading: the commit permit
  orders `SavedSequences`, `host_lock` the close of a replica pool, and DuckDB's task queue an operator's states. With atomics for the
  second and suppressions for the others, 168 tests had no race. Four tests are now excluded: the runtime aborted two forked children, and
  two daemons ignored SIGTERM only with the runtime preloaded.
- Its runtime (GCC 12) failed in three ways. The deadlock detector aborts at a fork, so it is off. A forked child cannot
  start a thread, so that test is excluded. One test process died of "failed to allocate", whose cause is not known.
- A statement that took over 2 s wrote DuckDB's progress bar into a test writer's replies. That was a fault of the tests.
