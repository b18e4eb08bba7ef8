# `executemany` skips a `CHECK`, and splits batches needlessly

**Found by** an independent tester (a model).

**Symptom.** A batch committed rows that violate `CHECK (tenant = getvariable('tenant'))`, or a check with a temporary macro. Conversely, each row committed alone beside a table of
the same name in another schema, with a parameter `$from`, a generated column or `DEFAULT []`.

**Cause.** A batch runs on a private connection. The decision inspected the defaults of every table of that name, and no constraint.

**Fix.** It inspects the defaults, generated columns and checks of the tables that the name can select. Each function that they call must be one that DuckDB lists as `CONSISTENT`, under every definition of its name.
Refusing every check with a function would have split the batches of `CHECK (length(name) > 0)`.

**Cost.** Listing the functions takes about 40 ms for each batch on a table whose expressions call one. A check that calls a macro, even a built-in one, now splits the batch.

**Test.** The three `check` cases of `test_outcome_is_that_of_a_local_database`, and the tests that end in `do_not_split_a_batch`, in `tests/e2e/test_executemany.py`.

A second tester found that a name ended at a `$` or a combining mark, so a batch missed the temporary table `orders$2024` and changed the stored one. Names now follow DuckDB's grammar.

That tester also found that a duplicate of a collated key, which the commit reports, counted as an error of the store. The rows before it were then not saved one by one.
