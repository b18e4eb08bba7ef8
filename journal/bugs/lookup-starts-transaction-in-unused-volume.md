# The lookup of a name got the fence or the wait of an unused volume

**Finder:** an independent tester (a model).

**Symptom:** a misspelled table of a healthy volume raised another volume's `writer fenced`, or waited for its store. With a fenced default
database, even `USE` of another one failed. Two `ALTER`s that each searched the other's volume waited for each other for ever.

**Cause:** DuckDB starts a transaction in each database that it searches: all of them for the hint of a missing name, and the default one
for each built-in function, and for a schema with the name of a database.

**Fix:** `unused_volumes.cpp` answers those searches from the catalog's entries of all versions, without a transaction.

- A volume is searched last for a function or a type, unless one of its own has the name of one in a later catalog.
- It is not searched for a schema that it has in no version.
- The hint skips a volume that the transaction has not used.
- An `ALTER` passes the pause of another volume's `ALTER`.

**Rejected:** a provisional transaction that waits only at its first real use. Any path that missed that wait would read unsaved commits.
`catalog_error_max_schemas = 0` would change a setting of the host, and remove the hints of its own databases.

**Wrong guess:** that DuckDB looks functions up only between the planner's hooks. An `ALTER` also does so while its pipelines are built.

**Regression, found by the tests:** a closed connection's unfinished result on no table then kept the writer open. A `DETACH` found such results by
their transactions, and now does by their references.

**Cost:** the hint no longer names a table of a volume that is not on the search path. A query that uses no table of a writer no longer
starts its snapshot, or reports its fence. A query on one reader does not poll another, its default, for a new macro with a built-in name.

**Not covered:** an unqualified table, a missing function and a call such as `name.upper()` still search the default database. The hint is
recognized by DuckDB's symbol on the stack, which a host that links DuckDB statically need not export.
`test_fenced_default_database_does_not_fail_a_method_call_on_another_volume` is the expected failure.

**Test:** the tests of the default volume, and `test_alters_that_search_each_others_volume_both_end`, in `tests/extension/test_other_volumes.py`.
