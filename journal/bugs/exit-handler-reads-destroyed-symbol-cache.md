# A host crashed when its exit handler called DuckDB's C API

**Finder:** an independent tester (a model), on the fixes of the extension.

**Symptom:** with the extension loaded, a C program got SIGSEGV when an `atexit` handler called a function that returns a copied string,
such as `duckdb_parameter_name`. It needed neither ADBC nor a volume.

**Cause:** the [redirection of `strdup`](adbc-ingestion-keeps-schema.md) looks up each caller in a thread-local cache. `exit` destroys
thread-local objects before it runs the handlers and the destructors of globals.

**Fix:** the cache's destructor sets a flag that has no destructor. Later calls use `dladdr` directly.

**Not chosen:** a cache for the process needs a lock, which a forked child could inherit while it is held.

**Test:** `tests/clients/test_exit_handlers.py`.
