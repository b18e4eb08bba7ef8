# `max(x, n)` and `list_distinct` misjudged intervals

**Finder:** an independent tester (a model), on SQL. A local file does the same.

**Symptom:** `max(transit, 2)` put 1 day above 30 hours, and `list_distinct` kept both 1 day and 24 hours. `min`, `list_unique`,
`list_intersect` and `greatest` of nested intervals had the same fault.

**Cause:** they compare sort keys, which DuckDB does not normalize for intervals.

**Fix:** `interval_functions.cpp` replaces the aggregates by `arg_max` and `arg_min`. Before a function on sets, an internal function
replaces each element by the first equal one, as it does before `list_histogram`, `list_mode` and `list_entropy`. Another one replaces
`list_intersect`. Each call is changed in place, so that the rewrite also reaches the body of a lambda.

**Failed attempt:** the keys of `list_histogram` are no distinct elements, since it has the fault too.

**Cost:** `list_distinct` of 300,000 lists of three intervals takes 1.1 s of CPU time instead of 0.17 s.

**Other aggregates:** `approx_top_k`, histograms with bins, quantiles of nested intervals, windowed frequencies, and `max(x, n)` in
`list_aggregate` or of a volatile `x` had the same fault, as did these functions of a `VARIANT`. `keyed_aggregates.cpp` runs DuckDB's
aggregate on the keys of `ORDER BY`, and maps the result back to values of the input. Two smaller guards were rejected. Normalized
arguments would return 1 month for 30 days. A refusal of mixed units would also refuse results that are right.

| CPU seconds, one thread, worst of three alternating runs | Stock | Corrected |
|---|---|---|
| `approx_top_k` of a million intervals | 0.06 | 0.17 |
| `histogram` with bins | 0.03 | 0.06 |
| `median` of lists | 0.13 | 0.31 |
| `mode` of a `VARIANT` | 0.08 | 0.42 |
| Moving `median` of 30,000 lists, 101 rows each | 0.38 | 1.78 |

The map has each distinct value that differs from its key. At first it held `Value` objects outside `memory_limit`: a running median
took 4.2 GB with a limit of 1 GB, and `approx_top_k` of 5 million distinct intervals did not end in 16 s (stock: 0.6 s and 71 MB). It now
holds encoded values in memory that counts toward the limit. `approx_top_k` of intervals also removes the values that are not in its
current result, and takes 2.3 s and 89 MB. A value that enters its result only when states are combined can therefore be normalized.

A `VARIANT` cannot be computed from its key, so its map keeps about 300 bytes for each distinct value. With 3 million of them, these
aggregates take over 10 s instead of 1 s, and `approx_top_k` exceeds a limit of 1 GB. A window has only DuckDB's segment tree.

The key of an `ARRAY` is a list, for which a histogram has a bin of other values. That bin is omitted, as for an `ARRAY` in stock DuckDB.

**Constraints:** each write's plan gets corrected `CHECK` expressions. Stock DuckDB can later accept or reject other rows of that file.

**Indexes:** each process computes their keys with DuckDB's functions. A corrected query no longer matches such an index, so only
uniqueness is wrong. `CREATE UNIQUE INDEX` with such a call is refused, unless its intervals are normalized.

**Open:** a unique index that is already stored keeps its keys. An aggregate with `EXPORT_STATE` keeps DuckDB's state. Of 14 affected calls, only the
quantiles and `approx_top_k` can export one. Neither can be corrected. Every other program computes that index's keys with DuckDB's function, and would miss corrected
ones. An exported state is a stored value that any DuckDB can finalize. A refusal would make the imported table unwritable. `tests/known_issues/test_stored_values.py` has
both expected failures.

**Test:** `tests/extension/test_interval_functions.py`.
