# A plain `executemany` committed each row

**Found by** an independent tester (a model), on the Python package.

**Symptom.** A batch made one commit for each row, so readers saw part of it, if a column was named `current_location`, a
value was cast to `DECIMAL(10, 2)`, a constant had the word "from", or a `CHECK` had a function.

**Cause.** The pattern that looks for functions and subqueries also matched names, types and string literals.

**Fix.** Literals, quoted names and the types of casts are masked before the search. A `CHECK` stores no value, so it is no
longer searched. An unrecognized construct still commits row by row, as DuckDB does.

Some session settings had the same effect, because the batch's connection could not copy them. `profiling_output` must follow
`enable_profiling`, and DuckDB shows sizes such as `operator_memory_limit` rounded. Settings are now copied in order, and a size may
differ.

**Cost.** None.

**Test.** `test_names_constants_and_settings_do_not_split_a_batch` and the next in `tests/e2e/test_executemany.py`.
