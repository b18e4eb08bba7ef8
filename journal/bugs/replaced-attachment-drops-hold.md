# `ATTACH OR REPLACE` silently ended another connection's hold

**Finder:** an independent tester (a model), on the core.

**Symptom:** a connection with `pailfs_hold_snapshot` read a newer version after a pool had repeated its `ATTACH OR REPLACE` with
options.

**Cause:** holds are stored by the attachment's oid, and the new attachment has another.

**Fix:** a transaction fails while its connection holds a version of an earlier attachment of that name. No attempt failed.

**Cost:** after `DETACH` and `ATTACH`, a connection must also release or renew its hold.

**Test:** `test_hold_of_a_replaced_attachment_fails_until_its_release`.
