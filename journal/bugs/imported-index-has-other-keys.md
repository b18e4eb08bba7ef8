# An index that another program had written missed rows, and admitted duplicates

**Finder:** independent testers (models), on the extension's writer and readers, and on the mount.

**Symptom:** lookups missed rows, a unique index admitted a duplicate, and a `DELETE` ended the writer or failed its replay. Stock
DuckDB had built the index under a `default_collation`; 1.4 on `date_trunc` or `TIMETZ`; 1.5 on `GEOMETRY`; or a release before
2.0.1 had lost entries after a replay.

**Cause:** the file stores the expression, and neither the settings nor the release. Nothing compared the stored keys with the
computed ones. For `GEOMETRY`, 2.0.1 takes the storage version that 1.5 writes for a legacy one, and converts its search keys.

**Fix:** `stored_keys.cpp` distrusts each index on an expression. In a format before v2.0.0, or a file that 2.0.0 created, it also
distrusts each `CREATE INDEX`, and constraints on `GEOMETRY` and `TIMETZ`.

- A reader scans the table instead, and its replay skips the index.
- An opening writer compares checksums of the index's entries and of the table's, before the replay. It unloads index buffers
  meanwhile. If they differ, it builds the index again after the replay.
- Each checkpoint of the extension stores its iteration as an option of the verified index, so later opens read nothing. Stock
  DuckDB drops that option or copies it unchanged, so its checkpoint invalidates it.
- If the build fails for duplicates, an error of the expression or memory, the table refuses changes until the index is dropped.
- `hash_indexes.cpp` lets an index of 1.x compute `md5`, `sha1` and `sha256`, which need a connection in 2.0.1.
- An index of 1.x that depends on the time zone stays unbound, and no longer fails the open or a query. DuckDB refuses changes of
  its table until it is dropped.

**Other attempts:** the first fix looked up four rows, and missed an index that differed for one. A record without the iteration
would survive the checkpoint that loses entries. Primary keys on 26 types from 0.10.3, 1.2.2, 1.4.5, 1.5.6 and 2.0.0, where the
release has the type, differed only for `GEOMETRY`, so other constraints stay trusted.

**Regression:** a tester found that no writer could open if an index on random keys exceeded `memory_limit`, since its traversal
needs all buffers at a time. A second fix gave such a traversal up, and used the index after a lookup of four rows, so it could still
admit duplicates. `index_checksum.cpp` now defers each node whose buffer does not fit into half of the limit, and visits the deferred
nodes by ranges of buffers. They spill to the temporary directory, or stay in memory if that fails, as a tester saw it do.
A scattered index is read about once for each level of its tree. Seven
indexes in files of 108 to 127 MiB took 3.5 to 4.2 s with a limit of 24 MB.

**Limits:** 2.0.0 can also have recovered a file of 2.0.1 outside pailfs, and nothing in the file shows that. So a writer also verifies each `CREATE INDEX` of a table
with up to 10 million rows, and until then a reader distrusts one of up to 122,880 rows. With the first bound for readers too, a lookup
in an imported table of 490,000 rows downloaded 123 blocks, where its test allows 40. A larger one is trusted. Verifying
those would read every secondary index of every existing volume before its writer can commit, and readers of a mount's volume
would scan the table for every lookup. With 50 to 150 ms of latency, that check made the open of a 444 MiB file take 7.2 s instead of 1.2 s, in one run,
which extrapolates to hours for 2 TB. `tests/known_issues/test_stored_values.py` shows the bug. An index that was built again has the keys of 2.0.1, so 1.x
must create it again before it uses an export.

**Cost:** one serial read of the index and its columns, and one checkpoint, at the first writer's open after an import, an
upgrade or a mount's checkpoint. Until then, readers do not use the index. Not measured at scale.

**Test:** `tests/extension/test_foreign_indexes.py`.
