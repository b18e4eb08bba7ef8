# A primary key with `COLLATE NOCASE` admitted 'a' and 'A'

**Finder:** an independent tester (a model). A local file does the same.

**Symptom:** a lookup of one key returned both rows, and an upsert changed both.

**Cause:** DuckDB's index compares bytes, while filters, joins and upserts follow the collation.

**Fix:** `collated_keys.cpp` refuses a commit that adds such a duplicate, and a new key on a table that has one. The writer keeps a
hash of each key with and without its collation. Only if a new key shares the first hash and not the second does it compare the table's
keys. Duplicates that are already stored can be updated and deleted, so existing volumes stay writable. A session's
`default_collation` does not affect a constraint. Nor does it [affect an upsert](upsert-applies-default-collation.md).

**Not chosen:**

- Collated keys in the stored index would make stock DuckDB miss rows, and fail deletes, in exports and on mounts.
- A scan at each commit takes time in proportion to the table. With one hash, each key that is deleted and inserted again would need one.
- A refusal of the constraint would break schemas that work today.

**Cost,** only for a table with such a key: 16 bytes for each row outside `memory_limit`, and one scan of the key at each writer's first
append, while other commits wait. The first fix did not bound that memory. Keys beyond an eighth of `memory_limit` are now scanned at each commit.
Inside `BEGIN`, the error comes at `COMMIT`. With 5 million rows in a directory volume on a loaded
machine, one run each, the load took 9.4 s instead of 7.5 s, a commit of one row 17 ms instead of 7 ms, and a change of one key's case
1.2 s instead of 12 ms.

**Test:** `tests/extension/test_collated_keys.py`.
