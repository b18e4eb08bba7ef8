# A library that is linked with `-Bsymbolic` got no correction of its ADBC driver

**Symptom:** its driver [ingested a query's parameters](adbc-ingested-parameters.md), and had the other faults of stock DuckDB.

**Cause:** it calls its own functions directly, so there is no slot to redirect. [No hook of DuckDB](adbc-guards-miss-official-library.md) sees the driver's statement.

**Fix:** without slots, `common/direct_calls.cpp` redirects the call instructions within 256 KiB of `duckdb_adbc_init`. It changes a copy
of their pages, and maps that over the original with one `mremap`. So no page is writable and executable, and no thread sees half a change.
A library with slots, and an executable, are not searched.

**Risk:** it decodes no instructions. A match is an opcode and the exact 32-bit displacement of one of seven functions. By an estimate,
other bytes match in one build of 10,000; a search of all code would match in one of 200, and was rejected for that.

**Open:** arm64, a process that may not create executable memory, and a build that has inlined or hidden one of those functions get no correction.

**Test:** `tests/clients/test_adbc_direct_calls.py`. It binds those calls directly in a copy of the Python package's library, and removes their slots.
A library from a real link with `-Bsymbolic`, with the driver at `-O2`, passed the 44 tests of `tests/clients/test_adbc.py` once.

`tests/known_issues/test_adbc.py` has the expected failure, under `PR_SET_MDWE`. Refusing ADBC there was not built: it would end every such client,
to prevent faults that the same driver has on a local file.
