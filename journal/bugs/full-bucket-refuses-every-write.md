# `retention` and `delete` fail while the live data exceeds the quota

**Found by** an independent tester (a model), on MinIO. **Open.**

**Symptom.** With a quota of 8 MiB, readers, `export` and `gc` work. `retention 0s`, and the `delete` of another, empty volume, fail after 30 s.

**Cause.** The test's database had replaced a large table with a small one, and DuckDB had not truncated its file. So 15.3 MiB were live: without any quota,
`retention 0s` and `gc` freed 4.4 KiB. No deletion makes room, and the store accepts no write.

**Why it stays.** A setting exists only once it is stored. A deletion without its tombstone would let a paused writer, or a late request, recreate the manifest.

**Wrong guess.** That MinIO updates its usage too slowly. The bucket's size was unchanged for 85 s.

**Test.** `test_delete_frees_a_store_that_accepts_no_write` is the expected failure.

**`snapshot delete`** fails there for the same reason. Its tombstone is a conditional PUT, since a DELETE that lands late would remove the next snapshot of that name, and not every store has a conditional DELETE.
`test_snapshot_is_deleted_in_a_full_store` is the expected failure.
