# An update was missing from the WAL, or from its replay

**Finder:** an independent tester (a model), on the extension.

**Symptom:** after a bulk load, an update to NULL and an update back to 595, a reader had -2147483648 and the next writer 0.
An update from `'1 month'` to `'30 days'`, or from 0.0 to -0.0, was lost on the writer, on readers, or on both.

**Cause:** in the first update of a vector, DuckDB omits each value that is `==` to the stored one. That is wrong if equal
values have different bits. It is also wrong if a replay stores another value under a NULL than the writer does.

**Fix:** `omitted_updates.cpp` has two rules.

1. The writer omits no value: the selector of each updated segment is replaced before the update.
2. If a replay could omit a value whose bits differ, the commit gets two more undo entries for those rows: an unequal
   placeholder, and the value again. DuckDB writes them to the WAL, and reverts them on a failure, like any other entry. Stock
   DuckDB and earlier releases therefore replay the commit exactly too. If the transaction also changes the catalog, the
   table's name could be another one by then, so it commits by a checkpoint instead.

**Rejected:** planning every update as a delete and an insert makes a referenced parent row impossible to update. A checkpoint
for every such update would make it wait for all older queries. Writing the placeholder to the WAL directly needs a truncation
after a failed commit.

**Cost:** an update to an unchanged value now reaches the WAL and the next checkpoint, and conflicts like any other. For 2 million
such rows on a `file://` volume, three alternating runs took 125-184 ms instead of 12-18. A WAL that stock DuckDB or an earlier release has written has no
placeholders, and its replay still omits such a value.

**Test:** `tests/extension/test_updated_values.py`: `test_update_to_an_equal_value_is_saved`,
`test_updates_to_equal_values_commit_beside_an_old_snapshot` and `test_update_restores_the_value_under_a_null`.
