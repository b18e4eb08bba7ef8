# The recovery changed values that DuckDB 1.5 had cast

**Found by** an independent tester (a model), on the mount. After `ALTER TYPE` from `FLOAT` to `DECIMAL`, 98765.4272 became 98765.4297.

**Cause.** The WAL has the cast and not its values, and the recovery runs DuckDB 2.0.1.

**Fix.** About 2,000 values were cast between 15 numeric types, and from text. DuckDB 1.4.5 and 1.5.6 differed from 2.0.1 in seven pairs,
all with the target `DECIMAL`, `FLOAT` or `DOUBLE`. Below storage format 2.0, where the writer's release is unknown, the
verification refuses such a cast from `DECIMAL` or `HUGEINT`, and from `FLOAT` to `DECIMAL`. It compares the types before and after the commit, so it
misses an intermediate one. The first attempt refused those targets for every source, and so also `INTEGER` to `DOUBLE`.
A second tester found that text with an exponent also gives another `DECIMAL`, and that a wider `DECIMAL` was refused. The
former is now refused too, as is `BIGNUM`, and the latter is accepted.
DuckDB 2.0.0 differed in the last bit of four casts from `HUGEINT` to `DOUBLE`, which is still accepted.

**Cost.** DuckDB 2.0.1 is refused too in such a format. It can commit the change by a checkpoint.

**Test.** `test_cast_that_another_release_rounds_differently_is_refused` in `tests/reports/test_mount_replays.py`.
