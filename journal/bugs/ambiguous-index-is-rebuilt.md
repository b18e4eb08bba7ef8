# An imported index was built again with another macro of the same name

**Finder:** an independent tester (a model), on the extension.

**Symptom:** an index used `main.get_key`, `app.get_key` and an unqualified `get_key` that meant the latter. After its import it had the
keys of the former, and so refused valid rows and admitted duplicates.

**Cause:** each order of the two schemas uses exactly the index's dependencies. The writer chose the first, found that the stored keys
differed, and replaced them.

**Fix:** an index whose stored keys differ is not built again if two such orders give different expressions. Commits that change its
table fail until it is dropped. An index whose keys match works as before. No attempt failed.

**Cost:** a writer binds an index with several schemas up to twice more for each order.

**Open:** if both orders give the stored keys, as for an empty table, the first applies. A refusal would also stop the valid indexes that
the extension has created, which nothing distinguishes before their first verification.
`test_imported_index_keeps_an_unqualified_macro_beside_both_of_that_name` is the expected failure.

**Tests:** `test_imported_index_is_not_rebuilt_with_another_macro_of_its_name`, and
`test_imported_index_with_an_ambiguous_name_works_if_its_keys_match` for the accepted case.
