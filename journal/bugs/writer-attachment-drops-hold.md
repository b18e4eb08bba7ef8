# A writer that got a reader's alias silently ended its holds

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a connection with `pailfs_hold_snapshot` read later commits after another had run `ATTACH OR REPLACE` with `writer=true`.

**Cause:** [the earlier fix](replaced-attachment-drops-hold.md) checked the holds only in a reader's transactions.

**Fix:** a writer's transactions have the same check, and `pailfs_release_snapshot` accepts a writer. The connection that has attached
the writer is exempt, so that a standby can still promote itself. No attempt failed.

**Cost:** each other connection must release its hold before it uses the writer. A database that is no volume has no such check.

**Test:** `test_hold_fails_once_another_connection_gives_its_alias_to_a_writer`.
