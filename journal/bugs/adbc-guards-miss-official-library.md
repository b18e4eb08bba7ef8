# DuckDB's own `libduckdb.so` got no correction of its ADBC driver

**Finder:** the author (a model), while checking which libraries are linked with `-Bsymbolic`.

**Symptom:** with the library of the npm package `@duckdb/node-bindings-linux-x64` 2.0.1-r.2 as the driver, a query's parameters were
[ingested](adbc-ingested-parameters.md), as in stock DuckDB.

**Cause:** that library calls the functions of the C API through the slots that also give their addresses. Those have `GLOB_DAT`
relocations, and the redirection searched only `JUMP_SLOT`. It writes all slots or none.

**Fix:** it searches both. With that library, a repeated syntax error then still returned, so the failed query is now set at the parser's
error, instead of in `duckdb_destroy_extracted`.

**Test:** `tests/clients/test_adbc.py`, run once with that library as its `driver`. The regular tests use only the Python package's.

A library that is linked with `-Bsymbolic` has no such slots, and has [its own fix](adbc-guards-miss-direct-calls.md). By the source, no guard
exists that needs no redirection:

- No hook gets the driver's statement or its stream. An ingestion of parameters, or of a failed stream, sends the SQL of a correct one.
  [The inference](adbc-ingested-parameters.md) from the call stack and earlier statements failed in five ways.
- The repetition of a query that has failed to parse calls no function of the engine.
- Refusing each ingestion and script with such a library would refuse correct programs.
