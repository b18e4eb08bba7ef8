# A checkpoint changed what running transactions read

Found by an independent tester (a model), on the extension's writer. Beside a checkpoint, a key lookup crashed the
process, a top-N query returned other rows, a `DELETE` by `rowid` removed another row, an old snapshot read another
table's strings, and a `DELETE` of a `NULL` key ended the writer. A lookup beside another transaction's index
invalidated the instance.

**Cause.** A vacuum renumbers rows, and only writes and index scans excluded it. A commit during a checkpoint uses
separate indexes, which miscount `NULL` keys. Dropping or converting a column did not count as destructive, so its
blocks were reused under older snapshots. The lookup prefetch kept a pointer into a row group tree that it did not own,
and trusted indexes of newer table versions.

**Fix.** A checkpoint holds the commit permit. It vacuums only if no transaction runs, and then none starts until it
ends. An `ALTER` that drops or converts a column is destructive. `FindRowGroup` owns its tree, and the prefetch checks
an index's columns and type. Two options were rejected without a measurement of their own. Excluding a vacuum only for
scans of `rowid` misses plans that have recorded row groups, and depends on the optimizer. Removing the prefetch from
the writer would make a cold `UPDATE` read its blocks one at a time.

**Cost.** Commits wait for a running checkpoint, and new transactions on the writer wait for one that vacuums. A writer
on which some transaction is always open never vacuums. `DROP COLUMN` and `ALTER TYPE` wait for older transactions, as
`DROP TABLE` does. Commits of 5,000 keys beside a query loop
ran for 15 s, with 50 to 150 ms of latency and a threshold of 2 MB, three times alternately on a loaded machine. The
median commit took 121 to 126 ms before, and 119 to 122 ms after. The slowest query took 0.47 to 0.50 s, and 0.50 to
0.53 s. Large checkpoints were not measured.

**Test.** `tests/extension/test_transactions_beside_checkpoints.py`. The freed tree is a race that its last test
exercises; it passed once without the fix, so it does not prove that part. The replay of `.wal.checkpoint` is now
tested with a mount's writer.
