# `export` failed on an index that names its database

**Found by** an independent tester (a model), on the commands.

**Symptom.** If the WAL changed a table with an index such as `shop.normalize(code)`, `export` failed with "cannot be bound". The directory
export of `b5c6ab1`, which applied no WAL, succeeded. A macro in a schema named `recovered` failed alike, or got the keys of its namesake in `main`.

**Cause.** The checkpoint attached the database as `recovered`, and tried another alias only if the error named it. Most such errors do not.

**Fix.** The default alias is now `pailfs_recovered`. After that error, an export tries each qualifier in the error and in the
definitions of indexes and macros. A tester (a model) found that the first version omitted the macros. Trying only the file's stem was rejected: the index's creator can have used any alias.

**Cost.** One more replay of the WAL for each alias, only in an export that failed before.

**Test.** `test_wal_is_applied_to_an_index_with_a_qualified_name`.
