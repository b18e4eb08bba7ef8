# The recovery changed values that DuckDB 1.5 had cast

**Found by** an independent tester (a model), on the mount. After `ALTER TYPE` from `FLOAT` to `DECIMAL`, 98765.4272 became 98765.4297.

**Cause.** The WAL has the cast and not its values, and the recovery runs DuckDB 2.0.1.

**Fix.** About 2,000 values were cast between 15 numeric types, and from text. DuckDB 1.4.5 and 1.5.6 differed from 2.0.1 in seven pairs,
all with the target `DECIMAL`, `FLOAT` or `DOUBLE`. Below storage format 2.0, where the writer's release is unknown, the
verification refuses such a cast from `DECIMAL` or `HUGEINT`, and from `FLOAT` to `DECIMAL`. It compares the types before and after the commit, so it
misses an intermediate one. The first attempt refused those targets for every source, and so also `INTEGER` to `DOUBLE`.
A second tester found that text with an exponent also gives another `DECIMAL`, and that a wider `DECIMAL` was refused. The
former is now refused too, as is `BIGNUM`, and the latter is accepted.

**Second fix.** DuckDB 1.x is now [refused as a writer](duckdb-1-commits-to-another-table.md). Over 30,000 values and 19 source types, 2.0.0 differed
from 2.0.1 for text with an exponent to `DECIMAL`, and for 128-bit integers to `DOUBLE`. The check now applies in every format, and refuses
those two only if the column has such text, or a value above 2^53. It still misses an intermediate type.

**Cost.** One more replay and a scan of the column; not measured. DuckDB 2.0.1 is refused too, and can commit the change by a checkpoint.

**Test.** `test_cast_that_another_release_rounds_differently_is_refused` in `tests/reports/test_mount_replays.py`.
