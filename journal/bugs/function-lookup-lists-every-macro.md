# Each lookup of a function listed all macros of the default volume

**Finder:** an independent tester (a model).

**Symptom:** with 1,000 macros in the default volume, a query with 20 calls on `range` took 1,100 ms of CPU instead of 3 ms.

**Cause:** DuckDB passes no name to a lookup rule, so [the rule](lookup-starts-transaction-in-unused-volume.md) compared all names at each lookup.

**Fix:** a statement computes each rule once. A volume with over 32 schemas and entries of the type is searched in order, without a comparison.
The query takes 2.4, 2.9, 2.9 and 3.3 ms with 0, 10, 100 and 1,000 macros (one run on a busy machine).

**Rejected:** a cache across statements. It would have to notice each change of every catalog in the search path.

**Cost:** if such a large volume is the default database, its fence or wait again affects a built-in function on another volume, until a `USE`.
`test_fenced_default_volume_with_many_macros_fails_no_function` is the expected failure.

**Test:** `test_new_macro_takes_precedence_within_a_transaction` in `tests/extension/test_other_volumes.py` checks the answers. No test checks the speed.
