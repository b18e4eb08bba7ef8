# A host crashed when its exit handler called DuckDB's C API

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** with the extension loaded, a C program got SIGSEGV when an `atexit` handler called a function that returns a copied string,
such as `duckdb_parameter_name`. It needed neither ADBC nor a volume.

**Cause:** the [redirection of `strdup`](adbc-ingestion-keeps-schema.md) looks up each caller in a thread-local cache. `exit` destroys
thread-local objects before it runs the handlers and the destructors of globals.

**Fix:** the cache's destructor sets a flag that has no destructor. Later calls use `dladdr` directly.

**Not chosen:** a cache for the process needs a lock, which a forked child could inherit while it is held.

**Other thread-locals:** six more had the same fault: two of the ADBC corrections, the running connection, a checkpoint's segment forwarder,
the copies of updated strings, and the used catalogs. `GetThreadValue` now replaces each with an empty object at the thread's exit. An ADBC script
in an exit handler crashed in 7 of 10 runs before, and in none after.

**What remains:** every query reads DuckDB's own thread-local `CachedGlobalSettings`, which `exit` has also destroyed. With overwritten free memory,
stock DuckDB crashed in 2 of 10 runs of a query in an exit handler. A writer's still crashed in 7 of 10 without that aid (before: 3 of 10; with it 3, and
10 before), each of three examined cores while it copied a setting. So the tests run their queries in a thread-local destructor that precedes DuckDB's.

**Test:** `tests/clients/test_exit_handlers.py`.
