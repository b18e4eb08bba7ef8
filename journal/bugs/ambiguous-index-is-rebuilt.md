# An imported index was built again with another macro of the same name

**Finder:** an independent tester (a model), on the extension.

**Symptom:** an index used `main.get_key`, `app.get_key` and an unqualified `get_key` that meant the latter. After its import it had the
keys of the former, and so refused valid rows and admitted duplicates.

**Cause:** each order of the two schemas uses exactly the index's dependencies. The writer chose the first, found that the stored keys
differed, and replaced them.

**Fix:** an index whose stored keys differ is not built again if two such orders give different expressions. Commits that change its
table fail until it is dropped. No attempt failed.

**Cost:** a writer binds an index with several schemas up to twice more for each order.

**Second fix:** both orders can give the stored keys, as for an empty table, and the first then applied silently. Now such an index is
refused even if its keys match, unless it has the record of the extension, which creates it in the default order. That also refuses a
valid one that an earlier release has created or a mount has checkpointed, until it is created again. A comparison of the keys under each
order would accept some of those, and was not built.

**Tests:** `test_imported_index_is_not_rebuilt_with_another_macro_of_its_name`,
`test_imported_index_with_an_ambiguous_name_is_refused_although_its_keys_match`, and `test_own_index_with_an_ambiguous_name_stays_usable`.
