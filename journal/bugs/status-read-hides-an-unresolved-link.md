# A status read hid an `ATTACH` through an unresolved link

**Found by** a sporadic failure of `test_attach_that_precedes_its_mount_finds_no_later_wal`, under random thread stalls. The test's client opened the WAL
of a later snapshot than its database's, with no error. Such a client [misses commits](attach-during-reader-mount-start-mixes-snapshots.md).

**Cause.** The mount recognizes that client by two consecutive opens of one thread, and all threads outside its PID namespace have the id 0. An open of
`status.json` or `freshness.json` counted as the thread's last open, so any health check ended the sequence. In the suite, other tests' `pailfs status`
reads every mount of the machine. The same sequence recognizes DuckDB 1.x as a writer, and DuckDB 1.4 as a reader.

**Fix.** The guard ignores the opens of control files. Lookups in the root were already ignored.

**Still open.** Another client's concurrent requests for the volume's files can hide the sequence.

**Test.** That test now reads the status between the client's calls, and fails without the fix.
