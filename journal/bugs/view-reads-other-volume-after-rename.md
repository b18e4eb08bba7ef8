# A view read another volume after an exchange of aliases

**Finder:** an independent tester (a model).

**Symptom:** two readers exchanged their aliases twice, with one query in between. A view in an open transaction then returned the other
volume's rows.

**Cause:** DuckDB resolves a view's tables by the name of its catalog. A replica got its attachment's name only at a new pin.

**Fix:** the lookup of a view updates the replica's name, unless the transaction already knows the replica by it. If the transaction knows
another database by the new name, the view fails. A transaction's first read of a renamed reader no longer replaces such a mapping either.

**What remains:** transactions share a replica, and DuckDB reads its name without a lock, as it does that of a local database during an
`ALTER DATABASE`. The name's buffer now has 1,024 bytes, so a rename frees no memory that another thread reads. A statement that is bound
at that moment can still read a mixed name. A replica with a fixed name would need a new replica for each rename, and so a wait for the bucket.

**Cost:** one lookup in the transaction's names for each view.

**Test:** `tests/extension/test_renamed_databases.py`.
